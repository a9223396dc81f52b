# `damaged-archive-end-looks-torn`

**Found by** an independent test of the archive.

**How it showed.** One flipped bit in a file's last batch dropped a synced write, although the other disk was whole.

**Cause.** A file's head may be one sync behind, so the batch passed for a torn end. The restore then never looked at the other copy. Where it did see damage, it took a copy that was up to 5 s older.

**Fix.** The copy with the later batch now wins. If that one is damaged, another will do only if it has every change that the damaged one can have confirmed. Otherwise the restore needs `--allow-older`.

On a disk that is the only copy, such a batch still looked torn. So the head is now synced before its batches are confirmed, which costs a second `fdatasync` for each message. That cannot bring the write back, but the restore names the damage.

**Cost.** After a power cut under load, a cold start waits for the operator if the copy that was a moment ahead is damaged.

**Tests.** The script, and the stories `AnArchiveLosesItsLastMoments` and `TheBetterArchiveIsDamaged`. `ArchiveFiles.TellAConfirmedBatchThatIsDamagedFromATornOne` was seen to fail without the second sync.
