# `relisted-archivers-old-copy-passes`

**Found by** a review, and shown by an independent test of the operator's tools.

**How it showed.** An archiver was dropped, and a write was synced to the other. Only the first was then listed again, and the power failed before it had caught up. A restore took its old copy, and exited with 0.

**Cause.** Being listed passed for being current.

**Fix.** `tessera archive` notes the time in etcd whenever it drops an archiver. A restore from copies that are all older needs `--allow-older`.

Looking for an unfinished stream behind the old files was tried first. It missed a disk that no keeper had reached yet.

**Cost.** A sound copy is refused too if the power fails within about a second of such a change.

**Test.** The script, which CI runs, and which was seen to fail before the fix.
