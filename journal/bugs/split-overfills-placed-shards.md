# `split-overfills-placed-shards`

**Found by** an independent test.

**How it showed.** Two shards held the keys of two places, and were under a third full. `tessera split 8` was accepted, and overwrites of those keys were then refused.

**Cause.** The command took each split to halve a shard's data. The keys of one place stay together.

**Fix.** It reads up to a million slots of each index, and adds up their records' lengths by the shard that they will fall to (`admin/portions.h`). In a wide table that several of those share, it reads some records for their keys. All the data of a shard that it cannot read is taken to stay together.

The keeper's measure of skew would not have done: it counts keys and not bytes, and a new keeper has none.

**Cost.** The command reads up to 16 MiB of slots for each shard. It is a sample, and says nothing of puts that come later, so a new shard can still be full.

**Tests.** The script, and `ASplitWouldLeavePlacedKeysTogether`, which catches `halves_are_alike`.
