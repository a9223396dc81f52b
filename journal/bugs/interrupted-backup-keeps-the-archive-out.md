# `interrupted-backup-keeps-the-archive-out`

**Found by** a review.

**How it showed.** etcd and a backup were older than the archive. The backup's restore was killed part way, or was of chosen keys. The archive's restore then kept those old values in place of synced ones.

**Cause.** It replaced keys only if a backup's restore had left a note, which a whole one did at its end, and one of chosen keys never.

**What failed.** `4a24c0e4` had a backup's restore leave a note for the archive's before it began. An independent test then found two losses that it had caused, in one run each, and so it was undone. Both needed `archive --off`, a later backup, a power cut and `--allow-older`.

- The archive's `--keep-existing` overwrote or deleted keys that `--prefix` had restored from the newer backup.
- After a killed restore of that backup, the advised `--allow-torn` restored no key. After `--finish`, 49,063 of 60,000 synced keys were absent.

**Fix.** [One restore](../one-restore.md) takes both sources, and replaces whatever an earlier try has left.

**Test.** The script, which runs in CI.
