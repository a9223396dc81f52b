# `old-copy-refills-old-values`

**Found by** trying the lead that [refill-trusts-old-files](refill-trusts-old-files.md) left.

**How it showed.** Blocks were lost, and old copies of the archivers' folders were restored while no archiver answered. The restore succeeded, and 1,040 of 2,000 synced keys had their earlier values.

**Cause.** A shard's home knows up to which batch its changes have left the log. The restore compared the files with that only to find torn transactions, and so not in a shard that had never had one.

**Fix.** Files that end before that batch need `--allow-older`, in every shard that has lost blocks (`find_older_than_lost`), unless a listed archiver answers. The first fix had no such exception, and so refused running archivers that had only been behind, in `loss-after-a-cold-start-undoes-deletes`.

**Cost.** The true folders need the flag too, if no archiver answers and they were out while the shard went on folding. The restore cannot tell those from a copy.

**What remains.** A shard that has lost its index knows nothing, and neither does a new cluster. While no archiver answers, a restore of those takes the folders that it is given, as it takes a backup. Asking for `--allow-older` every time would make a habit of the flag, which also turns off the checks that can tell.

**Tests.** `ArchiveFiles.ThatEndBeforeWhatLostBlocksHeldAreRefused`, and the script.
