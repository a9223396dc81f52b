# `empty-folder-passes-for-a-copy`

**Found by** a review.

**How it showed.** After a power cut, one archiver's disk was old and the other's was not mounted. The cold start loaded the old copy, and a synced write was lost.

**Cause.** A folder with no line counted as the copy of an archiver that had confirmed nothing.

**Fix.** That holds only if the folder has a shard's file, as it does during the first bases. Any other is treated like a silent archiver. A cold start asks this before it accepts the loss, so it goes on by itself once the disk is mounted.

**Cost.** If a disk is really gone at a power cut, or a newly listed archiver has not got a batch yet, the operator must restore with `--allow-older`. `up` still passes over an empty folder of the cluster, because it makes those itself. An unmounted folder in which keepers had since begun a base still counted, until [archivers refused to start there](../archivers-folder.md).

**Test.** `DoNotStandForThoseOfAnArchiverWhoseFolderIsEmpty`, and the script, which failed before the fix. The simulator's check of two disks now leaves out one that has no batch, which added nothing to it before.
