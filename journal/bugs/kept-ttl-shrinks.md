# `kept-ttl-shrinks`

**Found by** an independent test, which compared small scripts with Valkey.

**How it showed.** A script that read `PTTL` and wrote it back took 1 ms off the key's life each time, so 1,500 calls took 1,500 ms. A rate limiter opened 18 windows of 1 s in 4 s, against 4 on Valkey.

**Cause.** `PTTL` subtracted a millisecond, so that a life of 10,000 would [never show as 10,001](gateway-locks-lapse-early.md). The commands that set a life did not add it back. `TIME` was of the same kind: it asked the client, whereas the other commands of its script went by the time of their attempt. It also ran on in a script without a key. Redis 7.2.11, Redis 8.8 and Valkey 9.1 stop both for the whole script, and Redis 7.0.15 does not.

**Fix.** `Session::now_ms` is the one time of all commands, and a batch stops it at its cell's. The millisecond is added where the client's estimate is read, so no command corrects anything. Leaving it out only inside a script was the first idea, but then a script that only reads could show 10,001 again, and `TIME` would still be another clock.

**Test.** The script, and `Scripts.TimeStandsStill`.
