# blocking-call-outlasts-its-timeout

**Found by.** An independent test of the client.

**How it showed.** A put with a timeout of 100 ms blocked for 10 s.

**Cause.** The wait behind `BUSY` had no limit, and the timeout began again at the submit that was accepted.

**Fix.** Once a request is refused, its timeout and those of the rest count from the call's latest answer, or from its start. One that runs out unsent
ends as unavailable. Counting always from the start would fail a healthy batch that takes longer than one timeout, which used to work.

**Cost.** A blocking call reads the clock. In a batch that is stuck behind one dead shard, the unsent requests for healthy shards run out too.

**Test.** `Driving.ABlockingCallThatIsHeldBackEndsByItsOwnTimeout`. `tests/repros/blocking-call-outlasts-its-timeout.py` fails on `7f6d071` and passes
now.
