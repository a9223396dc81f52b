# `stale-survivor-of-a-power-cut`

**Found by** a review of what [the model of the voters](bug-etcd-old-copy-splits-a-small-group.md) leaves out.

**How it showed.** A standby was paused and dropped, and a key was overwritten. Then all other machines lost power, and etcd came back from an old copy. A get gave the old value, with no command run.

**Cause.** A keeper goes on without a quorum when all the other voters have been replaced by empty servers, since nobody is left to ask. But those servers were the only ones that knew of the later view.

**Fix.** Every view now names etcd's processes. If the voters that have forgotten were a quorum, and only some of the copies are left, most of the named processes must have the view. Otherwise the keeper marks the view as
unproven, which strands the shard. The mark is in the view because such a copy may wake long afterwards. `recover-etcd` sets it too, and `--force` clears it, as does the return of all the copies.

**Cost.** After a power cut that takes most of a group and most of etcd, shards with one surviving copy answer "lost" until the operator decides. Each restart of a member of etcd costs each shard two commits, with no pause.

**What is left.** Both cases need an etcd that has lost data, and the loss of every server that knew better.

- The servers that went on stay dead, and the operator gives them up with `accept-loss` or `recover-etcd --force`. The copy that is left is then used on that word.
- `restarted-half-meets-an-old-etcd`: in a group of at most `2m`, the half that went on restarts. That looks the same as a power cut in the one of two racks that has most of etcd. Waiting for the operator would close
  it, but such a group would then not recover from the loss of one rack by itself. Its script is expected to fail.

`old-etcd-after-a-drained-group` is covered too if an old server kept a stale copy. If every server that etcd and the configuration files know is empty, the keys answer "lost", and nothing in reach says otherwise.

**Tests.** The stories `ADroppedStandbyOutlivesAPowerCutAndEtcdGoesBack`, `…AndEtcdIsLost`, `ACurrentStandbyOutlivesAPowerCut`, `…ThatEtcdDoesNot` and `BothCopiesSleepThroughAPowerCut`, and the bug's script.
