# `handover-without-a-quorum-drops-a-shard`

**Found by** an independent test of the fix of [etcd-falls-silent-twice](etcd-falls-silent-twice.md).

**How it showed.** Half of a group was paused, and a shard fell to a new keeper. etcd then fell silent, and the servers returned. That shard refused all puts.

**Cause.** A worker that lacked most voters took that for the work of a successor. But the successor lacked them too, and could not claim the shard.

**Fix.** Such a worker stays until etcd shows a later term.

**Cost.** It reads etcd once a second meanwhile.

**Tests.** The script, and the story `AShardFallsToAKeeperWhileMostServersPause`, which fails with the mutant `hand_over_without_quorum`.
