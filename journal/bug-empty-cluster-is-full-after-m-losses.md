# `empty-cluster-is-full-after-m-losses`

**Found by** an independent check of clients' records. It is still open.

**How it shows.** 6+3 on eleven servers of 512 MiB with 16 shards, or 2+2 on five of 256 MiB, refuses every put after `m` crashes although it is nearly empty. Nothing is lost, and gets go on.

**Cause.** The shards' logs and indexes take most of the servers that are left. What remains is two segments a shard or less, and a shard keeps two in reserve. `create` checks only the room after one loss.

**Tried, and not kept.** Counting on narrower segments, with a reserve of one, let the script pass. But it left no room for some other sets of three servers, and one segment may be too few to clean in, which would turn a refusal into a wait.
Refusing such clusters at `create` would stop ones that work today through one loss.

**Test.** The script, which is expected to fail.
