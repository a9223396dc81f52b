# `keeper-drops-shards-as-etcd-hangs`

**Found by** an independent test of the core.

**How it showed.** etcd fell silent, and one keeper paused for 2 s, or had just been restarted. When a home crashed later, half the shards did not fail over until etcd was back.

**Cause.** A keeper ended its workers as soon as their shards fell to another keeper, unless it knew that etcd was gone. Silence takes 4 s to show, and the successor needs etcd to take a shard.

**Fix.** It ends them only after a reading of etcd that began after that change.

**Cost.** The two keepers' workers overlap for one call to etcd. If etcd falls silent between that reading and the successor's claim, the shard still waits for etcd.

**Tried.** Keeping a worker whose shard had fallen back meanwhile failed `OneKeepersLinkToEtcdIsSlow`, because it is slow to learn that it was deposed.

**Not done.** Keeping a worker until it is deposed would close that gap, but a worker claims its shard again after a failed commit, so the two would fight. [A later fix](etcd-falls-silent-twice.md) did it, by barring those claims.

**Tests.** The story `AKeeperPausesAsEtcdFallsSilent`, which fails with the mutant `hand_over_without_etcd`, and the script in both its forms.
