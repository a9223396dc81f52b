# `etcd-from-before-a-split-stops-syncs`

**Found by** an independent test of the operator's tools.

**How it showed.** All but the archivers lost their power, and etcd came back from before a split. After the restore, no sync succeeded until the archivers were restarted.

**Cause.** An archiver kept its tracks of the children, which overlapped their parents' slices, so it could draw no line.

**Fix.** When a shard comes back with fewer splits, `Horizon::note` drops the tracks within its slice.

**Cost.** None.

**Tests.** The story `ASyncFollowsASplitThatAnOldEtcdHasForgotten`, with its mutant, and the script.
