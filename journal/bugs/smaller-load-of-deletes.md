# `smaller-load-of-deletes`

**Found by** a review of the tests. `774d8ff9` cut the load of `deletes-fill-the-cluster` from 109,400 values to 104,000, and its cluster showed 834 MiB as usable where it had shown 880.

**Cause.** Deeds had made each slot larger. By a rough sum, an index for 435,000 keys then takes three more extents, in each of two berths. That costs each of the three shards two segments of 7.6 MiB, which is the 46 MiB.
The old load was 97% of the old room, and the new one is 97% of the new. The old load no longer fits, and the script needs one that does, so it stays.

On a busy machine that load can meet [another bug](oversized-index-refuses-puts.md).
