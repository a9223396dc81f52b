# `oversized-index-refuses-puts`

**Found by** runs of `deletes-fill-the-cluster` on a busy machine.

**How it showed.** The load was refused as full while 790 MiB were usable. Some seconds later 834 were.

**Causes.** The indexes had grown ahead for more tiny keys, to 2.5 slots for each key.

- An index shrank only once its count had been steady for 2 s, so the shards refused puts first.
- A sweep that made it smaller stopped after one part, since that part would not hold the keys that were expected. But those could not come.
- Writers waited for the sweep only if its very next rehash made room. That may be of a crowded part, or to a size that is clear of one which has failed.

**Fix.** An index that fills its shard shrinks at once, and expects no keys beyond those in the log. Writers wait for it as they do for its growth, whenever an index of the size that the keys need would leave room.

**Cost.** The refusal of a shard that is really full can come up to 2 s later for each size of its index.

**Test.** The story `LargeValuesFollowALoadOfSmallKeys` failed in all of 30 seeds with only the first cause mended, and in 33 of 90 with the second too. It now passes 600.
