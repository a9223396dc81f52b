# `full-one-crash`, `drain-then-crash`, `small-group`, `small-server`, `drain-leaves-no-room`, `drain-beside-dead-server` and `uneven-racks`

**Found by** an earlier independent test (the first four), a test of the commands (the fifth), and a test that replayed public reports of other systems (the last two).

| bug | how it showed |
|---|---|
| `full-one-crash`, `drain-then-crash`, `small-group` | Status said "can lose 1", and one crash then stopped shards, for lack of room for a new copy. |
| `small-server` | One server came back with less memory, and a nearly empty cluster refused puts. |
| `drain-leaves-no-room` | A drain of one of eight servers took `usable_bytes` to 0. |
| `drain-beside-dead-server` | A drain that could never end was accepted. |
| `uneven-racks` | A group had grown in only two racks, and acknowledged puts got two blocks in one rack. |

**Cause.** Keepers, status and `create` each counted room in their own way, by an even share of the servers' memory. Edits checked none.

**Fix.** One class, `Room`, works the quota out from a placement that would succeed, by servers, racks and copies, after the loss of any one server. Keepers, status and the commands all ask it, and
a command also counts the servers that are up. `room.md` has the options that were tried.

**Cost.** The same servers hold less. An independent test found `usable_bytes` up to 13% lower, on six servers of 4 GiB.

**Tests.** `tests/keeper/space/room_test.cpp`, the stories `AFullClusterLosesItsHome`, `AFullClusterLosesItsStandby` and `AServerDiesWhileAnotherIsDrained`, and the scripts.
