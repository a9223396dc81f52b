# `empty-cluster-is-full-after-m-losses` and `many-logs-leave-no-room-after-m-losses`

**Found by** an independent check of clients' records. The second name is for the part that stayed open. [capacity.md](../capacity.md) has since ended it.

**How it showed.** 6+3 on eleven servers of 512 MiB with 16 shards, or 2+2 on five of 256 MiB, refused every put after `m` crashes although it was nearly empty. Nothing was lost, and gets went on.

**Cause.** The shards' logs and indexes take most of the servers that are left. What remains is two segments a shard or less, and a shard keeps two in reserve. `create` checks only the room after one loss.

**Fix.** After `m` losses, and at least two, a shard has a quota of at least one segment if narrow segments can hold twice that. No quota that was above 0 changes.

**Cost.** Such a shard has one segment to clean in. An earlier try was dropped for fear that this would turn a refusal into a wait, so both shapes were overwritten twelve times at half their room, flooded until they refused, and emptied again. No overwrite failed, and deletes made room.
The smaller one also got over a flood while its keepers were paused. A flood overshot the quota by up to 2.6 times, because the logs are larger than it.

**What stayed open.** Of 409 shapes with an `m` of 2 or 3 and servers of 128 MiB to 1 GiB, nine have no room after some `m` losses. All have 8 or 16 shards, and at most 64 MiB of a server for each. They include the first shape above, for 2 of its 165 sets of three servers, where it was 76.
A log cannot shrink, and a shard with less than two segments could not clean. Refusing such clusters at `create` would stop ones that work through one loss.

**Tests.** `Room.SmallServersKeepSomeRoomThroughMLosses` and the first script.
