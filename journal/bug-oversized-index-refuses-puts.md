# `oversized-index-refuses-puts`

**Found by** runs of `deletes-fill-the-cluster` on a busy machine. It is **open**.

**How it showed.** The load was refused as full while 790 MiB were usable. Some seconds later 834 were.

**Cause.** The indexes had grown ahead for more tiny keys, to 2.5 slots for each key. An index shrank only once its count had been steady for 2 s, so the shards refused puts first.

**Tried.** An index that fills its shard now shrinks without that wait, to a size that allows for the keys in the log, and writers wait for it as they do for its growth. That stays, but the story's puts are still refused early.
Ignoring the keys that are expected, while the shard is full, left 7 seeds of 20 failing, and was taken out.

**Test.** The story `LargeValuesFollowALoadOfSmallKeys`, which is expected to fail.
