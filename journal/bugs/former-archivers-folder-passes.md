# `former-archivers-folder-passes`

**Found by** a review of the fix for `restore-takes-a-stale-archiver`.

**How it showed.** The only listed archiver was down, and the operator named the folder of its predecessor. The restore exited with 0, and a synced key had its old value.

**Cause.** A folder did not say whose it was, so any stood for a silent archiver.

**Fix.** A stream's id now holds 24 bits of a hash of its archiver's address, and a copy counts only for that address. No format changes, since ids were random.

Letting no folder stand for a silent archiver was rejected. Every restore from disks would then need `--allow-older`, which turns the other checks off too.

**Cost.** A disk that has moved to another address needs `--allow-older` until it has new bases.

**What remains.** Streams that keepers of 0.4.0 began name nobody. While no archiver answers, an old copy of the right folder passes for the folder. It has the very bytes that a power cut at the time of the copy would have left.

**Test.** `Archive.OfAFormerArchiverDoesNotStandForThatOfASilentOne`, which was seen to fail before the fix.
