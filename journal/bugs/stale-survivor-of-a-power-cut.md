# `stale-survivor-of-a-power-cut`

**Found by** a review of what [the model of the voters](etcd-old-copy-splits-a-small-group.md) leaves out.

**How it showed.** A standby was paused and dropped, and a key was overwritten. Then all other machines lost power, and etcd came back from an old copy. A get gave the old value, with no command run.

**Cause.** A keeper goes on without a quorum when all the other voters have been replaced by empty servers, since nobody is left to ask. But those servers were the only ones that knew of the later view.

**Fix.** Every view now names etcd's processes. If the voters that have forgotten were a quorum, and only some of the copies are left, most of the named processes must have the view. Otherwise the keeper marks the view as
unproven, which strands the shard. The mark is in the view because such a copy may wake long afterwards. `recover-etcd` sets it too, and `--force` clears it, as does the return of all the copies.

**Cost.** After a power cut that takes most of a group and most of etcd, shards with one surviving copy answer "lost" until the operator decides. Each restart of a member of etcd costs each shard two commits, with no pause.

**What was left, and is closed now.** The rule missed [half of a small group](restarted-half-meets-an-old-etcd.md), [servers that are given up](given-up-half-meets-an-old-etcd.md), and
[a shard that had moved away](old-etcd-knows-only-empty-servers.md). Since then an unproven shard waits where it answered "lost", and `--keep-survivors` clears the mark in place of `--force`.

**Tests.** The stories `ADroppedStandbyOutlivesAPowerCutAndEtcdGoesBack`, `…AndEtcdIsLost`, `ACurrentStandbyOutlivesAPowerCut`, `…ThatEtcdDoesNot` and `BothCopiesSleepThroughAPowerCut`, and the bug's script.
