# `one-place-fills-its-whole-group`

**Found by** an independent test of the fix for `placed-keys-leave-no-room-to-fail-over`. It is **open**.

**How it showed.** After 10 MiB of tiny keys of one place, three empty shards refused puts, in a cluster with 900 MiB of room.

**Cause.** The index was sized as if all eight places of its shard were that crowded, and the berths followed it. But the shard foresaw its room from its plain count of keys, and so took keys until the index had grown past all the room for blocks.

**Tried.** The budget weighed the keys as the index does. That passed a story with a slow load. In the script the shard then stopped at 404,000 keys, but what had been in its log still took the others' last room.
So it was taken out. Tables of different sizes for different places would end the bug.

**Test.** The script, which is expected to fail.
