# hidden-close-is-told-not-applied

**Found by.** A review of the fix for [resend-is-told-not-applied](resend-is-told-not-applied.md), of which it is the rest.

**How it showed.** A `SET … IFEQ` was applied, and its client timed out further on in the pipeline. Its close waited behind 40 MB. The resend failed
before the gateway had seen that close, and was told `UNAVAILABLE not applied`.

**Cause.** Only pipelines with a write such as `INCR` were announced to other connections, so nothing told of any other until its end had been seen.

**Fix.** Every pipeline is announced. One whose writes are safe to repeat holds nobody up. A connection that starts with the same write notes that,
and if a write of its own then fails while the other client has not been seen since, the error is `UNKNOWN`.

**What failed.** Comparing with the time at which the second pipeline began missed a resend on a shared connection, whose pipeline is the older one.

**Cost.** Each pipeline of writes takes a few more locks. If two clients send the same write, one has waited 100 ms, and the other's fails within 25 ms, that
one gets `UNKNOWN` although it was not applied. No success becomes an error.

**Test.** `HiddenClose.AFailingResendOfWritesThatAreSafeToRepeatIsNotCalledUnapplied` and `tests/repros/hidden-close-is-told-not-applied.py`.
