# A removed server stopped its shards

**Found by** the simulator's seed 8812363096, and then shown on real processes by an independent test.

**Cause.** A server could get a copy between the check and the edit of `remove-server`. Keepers stamped only the servers of etcd's spec, so it lapsed after two seconds, and its shards could neither serve nor move.

**Fix.** Keepers stamp such a server until it is empty.

**Tests.** The story `TheSpecLosesANewStandby` with its mutant, and the script.
