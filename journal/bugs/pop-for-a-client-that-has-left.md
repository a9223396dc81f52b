# pop-for-a-client-that-has-left

**Found by.** An independent test.

**How it showed.** Workers left while their `BRPOP` waited out a failover, and jobs were pushed afterwards. In 16 of 60 queues the job vanished. So did 7 of 96 jobs whose waiters had left while their gateway was paused.

**Cause.** A close ended a pop only between its tries. A try that was in the store went on, and a gateway that resumed could make one before it had read the close.

**Fix.** A try finds nothing once the guard knows that its client has timed out or gone, and a waiter that is called has the guard look first.

**Cost.** A client that closes only its sending side, 100 ms or more after its pop, may be told of a timeout although there is an element.

[pop-of-a-hasty-client](pop-of-a-hasty-client.md) has since replaced this fix.

**Test.** `StalledPops.TakeNothingOnceTheirClientHasLeft`. The pause is a race, and has no test.
