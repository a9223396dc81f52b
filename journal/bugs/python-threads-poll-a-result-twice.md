# `python-threads-poll-a-result-twice`

**Found by** an independent test of the Python package.

**How it showed.** Two threads that polled one `PolledClient` got the same operation.

**Cause.** `poll` emptied the list of ended operations outside the client's lock.

**Fix.** It does so under the lock.

**Cost.** None.

**Tests.** `test_two_threads_that_poll_get_each_result_once` in `python/tests/test_interruptions.py`, and the script.
