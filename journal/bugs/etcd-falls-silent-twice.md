# `etcd-falls-silent-twice`

**Found by** an independent test of the fix of [keeper-drops-shards-as-etcd-hangs](keeper-drops-shards-as-etcd-hangs.md).

**How it showed.** etcd was back for a second between two outages. A later crash was then not failed over in one shard.

**Cause.** A keeper ended a worker before the successor had the shard. Here the keeper that regained etcd first took the other's shard, and gave it up again at once. The other's deposed worker waits a second before it claims, and by then etcd had gone.
The same gap opened whenever etcd failed between a keeper's last reading and its successor's claim.

**Fix.** A worker whose shard has fallen to another keeper makes no more claims, and goes on until a successor has taken its servers over (`Tenure`). If the shard falls back, the worker claims it anew, and can still draft if that claim gets no answer.

**Cost.** A keeper that leaves its shards to others works on them until those have taken them, which is a few calls of etcd longer.

**What remains.** A keeper with no room for another worker still lets go first, or two such keepers could not swap shards. And if a successor meets a new draft on some servers while it takes over the others, both step down for a second. Either needs etcd to fail in that moment.

**Tests.** The stories `EtcdFallsSilentTwice` and `EtcdFailsAsAShardChangesKeepers` each failed all ten seeds before the fix. The script depends on timing.
The mutant `hand_over_without_etcd` now takes this rule out. The older one matters only to a keeper with no room.
`AnOldKeeperRemains` expected a keeper to drop two shards for a pulse that takes none. It now restarts that keeper, and expects it to leave those two alone.
