# watch-forgets-failure

**Found by.** A review.

**How it showed.** `WATCH` of two keys was refused, a `WATCH` of one succeeded, and `EXEC` ran without the first guard.

**Cause.** A successful `WATCH` cleared the failure of an earlier one.

**Fix.** Only `EXEC`, `UNWATCH`, `DISCARD` and `RESET` clear it.

**Cost.** A pooled connection that keeps a failed `WATCH` has its next `EXEC` aborted once.

**Test.** `Commands.AFailedWatchStopsTheNextExecWhateverIsWatchedAfterIt` and `tests/repros/watch-forgets-failure.py`.
