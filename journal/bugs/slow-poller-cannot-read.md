# `slow-poller-cannot-read` and `busy-poller-cannot-read`

**Found by** an independent test of the core.

**How it showed.** A client that polled twice a second could not read a key of 100 KB that another saved 1,000 times a second. One or two gets in each run failed after 10 s.

**Cause.** A get reads the slot in one poll and the record in the next. By then that part of the log had been folded and reused, so it started again, without bound.

**Fix.** Once a get has been overtaken twice, a poll that may not wait goes on for its budget of 2 ms, so that both round trips fit into one poll. Giving the reader priority was rejected, because it would stop the key's writer for several of the reader's ticks.

The first version went on only while no result was ready, and a second test found that a game with other requests always has one. A poll now goes on regardless, at most once in 20 ms.

**Cost.** A poll takes up to 2 ms in that case. A slow poller whose network's round trip is longer than that gains nothing, and should use `io_thread`.

**Tests.** Both scripts.
