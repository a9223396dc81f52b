# `versions-after-restore`

**Found by** a public report of another system's bug.

**How it showed.** After a restore into a new cluster, 2 of 400,000 writes with a version from before it were applied over a newer value.

**Cause.** A version was a slot and a count, and both started afresh in the new cluster.

**Fix.** A version holds the cluster's id, and each empty slot starts at a random number of 46 bits.

**Tests.** The script.
