# `fast-clock-makes-a-backup-newer`

**Found by** a review.

**How it showed.** A scan from a machine whose clock was an hour ahead kept a later synced write out of a new cluster.

**Cause.** The backup's time was its machine's, and the archive's was the cluster's.

**Fix.** Both kinds of backup note the cluster's time. Files of earlier releases still have their machine's.

**Cost.** A scan takes 350 ms more.

**Test.** The script, which was seen to fail before the fix.
