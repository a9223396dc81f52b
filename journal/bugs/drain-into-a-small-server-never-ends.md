# `drain-into-a-small-server-never-ends`

**Found by** an independent test of the fix for `returning-server-fills-the-cluster`. The bug was older.

**How it showed.** A 2+1 group in three racks was 40% full. The drain of a server whose rack had only a much smaller one left was accepted, and stuck for good.

**Cause.** The check went by the quota, which counts on narrower segments once a small server is full. A drain moves blocks, and makes no segment narrower.

**Fix.** A drain within a group also needs room for the data in segments of full width (`Room::quota_for_moves`).

**Cost.** The check does not know how wide the segments really are, so it can refuse a drain that narrow ones would allow.

**Tests.** `RoomCheck.ADrainNeedsRoomForSegmentsAsWideAsTheyAre`, and the script.
