# `smaller-load-of-deletes` and `oversized-index-refuses-puts`

**Found by** a review of the tests. `774d8ff9` cut the load of `deletes-fill-the-cluster` from 109,400 values to 104,000, and its cluster showed 834 MiB as usable where it had shown 880.

**Cause.** Deeds had made each slot larger. By a rough sum, an index for 435,000 keys then takes three more extents, in each of two berths. That costs each of the three shards two segments of 7.6 MiB, which is the 46 MiB.
The old load was 97% of the old room, and the new one is 97% of the new. The old load no longer fits, and the script needs one that does, so it stays.

**What that hid.** On a busy machine the load itself failed, once as full at 790 MiB usable. The indexes had grown ahead for more tiny keys, to 2.5 slots for each key. An index shrank only once its count had been steady for 2 s, so the shards refused puts first.

**Fix.** An index that fills its shard shrinks at once, and writers wait for that as they do for its growth. The new size allows for the keys in the log.

**Test.** The story `LargeValuesFollowALoadOfSmallKeys`, which fails with the mutant `refuse_before_shrinking`.
