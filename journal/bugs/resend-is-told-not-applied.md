# resend-is-told-not-applied

**Found by.** An independent test of the gateway, whose fuzzer saw it 277 times.

**How it showed.** A client timed out and sent its pipeline again. An `INCR` that had been applied the first time was now told `UNAVAILABLE not
applied`, which invites a third sending.

**Cause.** Only a write that was about to run was compared with the remembered ones. One that was refused behind a failure or for lack of memory was
not, nor was a spoiled transaction. Pipelines without an `INCR` or the like were not remembered at all, so the resend of a purchase by `SET … IFEQ`
could fail as unapplied too. And a refused write did not move the resend along its trail, so its later writes could apply twice.

**Fix.** Every write of an abandoned connection is marked for 5 s in a Bloom filter, which no claim empties. A marked write that fails gets `UNKNOWN`.
So does one that is refused while its first sender may yet turn out to have gone, or that was too large to be read. A refused write offers the next of
its trail.

**Cost.** 512 KiB. After a timeout, some writes that really were not applied get `UNKNOWN`. The filter turns no success into an error.

**Test.** `FailingResend.*` and `tests/repros/resend-is-told-not-applied.py`.
