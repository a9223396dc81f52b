# `returning-server-fills-the-cluster`

**Found by** an independent test of the operator's tools.

**How it showed.** A half-full 4+1 group in five racks took puts with a whole rack down. When one of that rack's four servers came back, it refused them all as full.

**Cause.** With five racks up, the quota gave each segment a block in each, so the one server bounded the whole group.

**Fix.** Once a rack is full, new segments leave it out and are narrower, here 3+1 in the other four racks. They survive the loss of a rack as the wide ones do, so no put lowers protection. While two or more servers are out, the quota
counts on that, as far as it leaves room for the copies of another failover. A group with fewer out keeps its old quota, since it must be able to rebuild a lost server's blocks in racks of their own. Nor does the check of a drain count on it (`Room::quota_for_moves`), because a drain moves blocks and makes no segment narrower.

**Tried and undone.** The first fix let the quota ignore racks while several servers were out. A cluster that was whole then took puts that the loss of one rack destroyed (`two-dead-servers-let-puts-share-a-rack`), and accepted
[a drain that could not end](drain-beside-two-dead-never-ends.md).

**Cost.** Narrow segments spend more on parity, until cleaning widens them. So a group that is nearly full without the rack can still refuse puts when a part of it returns: 3+1 holds 6% less than 4+1, and 1+1 a quarter less than 2+1.
Segments that were rebuilt while the rack was down stay in four racks until it has room for them, and status says `can_lose` 0 meanwhile.

**Tests.** `Room.ARackWithServersOutCostsSomeRoomAndNoProtection`, `RoomCheck.ADrainBesideDeadServersNeedsRoomInItsRack`, the story `OneServerIsLeftOfARack`, and the three scripts.
