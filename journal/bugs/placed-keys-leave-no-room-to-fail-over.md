# `placed-keys-leave-no-room-to-fail-over`

**Found by** an independent test.

**How it showed.** Ten servers at 8+1 took 1.5 million small keys of one place, and then ordinary values until they were full. After one crash, the shard of that place found no room for a new copy.

**Cause.** Each keeper made the berths as large as its own shard's copies. The shards with small indexes filled the room that the large one kept.

**Fix.** A shard's report ends in a checked word, its footprint, with the size of its copies and its stored bytes. Keepers read their neighbours' with the extent tables, and all size the berths by the largest (`keeper/space/neighbours.h`). Commands use the same class.
An index can also grow after the other shards have filled, which shrinks the shares below what those hold. That excess now comes off every share, so the growing shard is refused in time.

The sizes could have come from the extent tables, but those include logs that are only lent their room. The first version published the real size of a copy, and not the planned one. The large shard then kept more clear than the others did.
The new story also showed that a nearly empty shard kept room for a planned move beside full ones. Its segments came out at 1+1, and took the room for the rebuild. It now gives that room up when any neighbour needs it.

**Cost.** All berths are as large as the largest copy, although a server can hold only one of those. So one large index costs its whole group room. Each reading of the extent tables has a READ of 16 bytes more for each neighbour's copy, in the same messages.
Keepers of earlier releases report no footprint, and count for nothing. During a split, a shard that has yet to split counts with half of its index.

**Tests.** The script, and the stories `AShardWithALargeIndexIsLeftRoomToFailOver` and `AnIndexGrowsBesideFullShards`, which catch `shards_are_alike` and `neighbours_fit_their_shares`.
