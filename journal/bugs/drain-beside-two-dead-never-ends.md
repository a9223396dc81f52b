# drain-beside-two-dead-never-ends

**Found by.** An independent test of the first fix for `returning-server-fills-the-cluster`, which caused it.

**How it showed.** With two servers of a rack dead, a drain that had no room was accepted, and timed out in 3 of 3 runs.

**Cause.** It is that of `two-dead-servers-let-puts-share-a-rack`: with more than one server missing, room was counted without racks.

**Fix.** That rule was undone.

**Cost.** `returning-server-fills-the-cluster` needed [another fix](returning-server-fills-the-cluster.md).

**Tests.** `RoomCheck.ADrainBesideDeadServersNeedsRoomInItsRack`, and `tests/repros/drain-beside-two-dead-never-ends.py`.
