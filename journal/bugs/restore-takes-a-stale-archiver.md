# `restore-takes-a-stale-archiver`

**Found by** an independent test of the archive.

**How it showed.** After a power cut, only an archiver that had been taken off the list was up. A restore that named both exited with 0 and ended the loss, and 100 of 100 synced keys were old or absent.

**Cause.** The restore compared only the copies that answered, and printed a warning about the other.

**Fix.** A named copy that is silent, or whose lines are all damaged, makes the restore refuse. While a loss is open, the restore also asks the archivers that the cluster lists, and needs a distinct copy for each. `--allow-older` overrides both.

Trusting any one listed archiver was rejected, because its disk may have gone back. A folder that the operator names stands for a silent archiver, unless it is another's (`former-archivers-folder-passes`).

**Cost.** One archiver out of two is now enough only with `--allow-older`. Asking a dark machine takes 10 s.

**Tests.** The script, and the story `TheBetterArchiveIsSilent` with the mutant `restore_skips_silent_copy`.
