# `stalled-restore-inserts-its-keys`

**Found by** an independent test.

**How it showed.** A restore was suspended, another ended the loss, and the first was resumed. It inserted up to 452 keys that had been absent.

**Cause.** Only its own client checked the spec, and the writes that it had under way had passed that check.

**Fix.** Each shard begins a new epoch when the spec names another load, which fences those writes.

**Test.** The script.
