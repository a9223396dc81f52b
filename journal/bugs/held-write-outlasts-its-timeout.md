# `held-write-outlasts-its-timeout`

**Found by** an independent test of the client libraries.

**How it showed.** Behind a write that waited for a transaction, a put with a timeout of 50 ms took 10 s.

**Cause.** Only the deadlines of the writes that were held when the wait began could end it.

**Fix.** Held writes leave at their deadlines whatever the wait does, as the requests of a row do.

**Cost.** None.

**Tests.** The story `AHastyWriteWaitsBehindAHeldOne` with its mutant, and the script.
