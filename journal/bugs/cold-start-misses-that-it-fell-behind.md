# `cold-start-misses-that-it-fell-behind` and `power-cut-in-a-split-never-starts-cold`

Neither loses a synced write.

**Found by** independent tests of the archive.

**How they showed.** In the first, etcd and the archivers lost power 10 s before the rest, and the cold start opened the cluster on the data of that earlier moment. In the second, the power failed just after a split, and the cold start left the cluster to the operator, whose restore brought every key back.

**Cause.** A cold start goes by the streams that the views in etcd list. With etcd out, only drafts in the servers' memory take a stream off that list. After a split, no stream is listed until the new bases are whole.

**Why they stayed for a release.** In the first, every disk is exactly as it would be had all the power failed at once, so no rule can tell the two apart. The only ways out are to stop writes while etcd and the archivers are out, or to give up cold starts. In the second, the cluster has taken writes since the split that the archive lacks, and nothing on disk bounds for how long. A child that went on from its parent's files would close that gap.

**What became of the first.** Going back to the last moment on disk keeps the promise of "the last synced write or a later one", so the script asked for too much. But a first backup that was taken in those seconds was forgotten, and its keys were absent. [A declared choice](../one-restore.md) ends that. `cold-start-forgets-a-first-backup` has taken the script's place, and checks both.

**What became of the second.** The view now keeps [a bridge](../ended-streams.md) until the new bases are whole, and its script passes.
