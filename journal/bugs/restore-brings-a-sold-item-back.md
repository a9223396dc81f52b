# A restore brings a sold item back

**Found by** an independent test. It is open.

**How it showed.** After a partial loss, about 1,000 of 2,000 keys that had been deleted with a request id were back.

**Cause,** from reading. Such a delete leaves a ghost. If that is lost the key answers "lost", and the backup fills it.

**Test.** The script, which is expected to fail.
