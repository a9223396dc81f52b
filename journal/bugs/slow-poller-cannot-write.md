# `slow-poller-cannot-write`

**Found by** an independent test of the client.

**How it showed.** Of 16 clients that polled every 1.6 s, 5 could not make their first put within 20 s.

**Cause.** A write keeps its chunk of the log open for three round trips, here 4.8 s. The keeper took such a client for dead after 3 s and cut it, and it had to connect and begin again.

**Fix.** A client whose round trip is over a quarter of `--open-chunk-ms` marks its chunks as slow, and the keeper leaves those four times as long.

**Cost.** The last chunk of a slow client that dies stays in the log for 12 s.

**Tests.** The story `AClientPollsEveryOtherSecond`, and the script.
