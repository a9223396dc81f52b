# `versions-repeat-after-a-rollback`

**Found by** the simulator, with seed 94046452 at `1b1f6bc5`. It has not been tried on real processes.

**How it showed.** Two acknowledged puts of one key got the same version, at 8.66 s and at 15.19 s.

**Cause, as far as it is traced.** A rollback of all the servers went unnoticed, so acknowledged writes were lost with no error.

1. The shard's keeper is killed at 8.47 s, and clients go on writing until 8.66 s.
2. At 8.70 s both keepers are killed, and all six servers go back to snapshots. The standby then restarts empty.
3. The operator runs `accept-loss` twice, but the shard is not given up, and no new era begins.
4. At 13.6 s a new keeper finds a lapse. It keeps the other five servers as members, replays no record, and serves from the old home.
5. The key's next version is eight below the last that was acknowledged, so the numbers are given out again.

This looks like a limit that [the promises](../../docs/promises.md) name: if all of a shard's copies go back, some keeper or etcd must know of a later time than the snapshot. That is not confirmed, because neither the snapshot's time nor etcd's record of progress was read. If etcd did know of a later time, this is a bug of its own.

**Fix.** It is open, and none has been tried.

**Tests.** It has no story. At `1b1f6bc5`, `tessera-sim --seeds 94046452 --trace 2` shows it.
