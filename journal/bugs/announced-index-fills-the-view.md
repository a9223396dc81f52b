# `announced-index-fills-the-view`

**Found by** seed 89 of the profile `changes`, at `764baea8`.

**How it showed.** At 1+2, with 20,000 keys announced, two of a shard's three copies were lost. The keeper fenced once a second for ever, and said "its view no longer fits the servers' directories".

**Cause.** A view lists each copy's extents. The index grew for the announced keys as far as the servers' memory allowed, to 84 extents a copy, and the view took 3,190 of its 3,840 bytes. The failover's view has the two retired copies as well, and needed 3,934.

**Fix.** An index grows for announced keys only as far as the view could still list twice the usual copies.

Dropping the retired copies from a view that is too large would have let this failover end. But they are what keeps the index if the heir crashes while their servers are only paused, so that was not tried.

The first form of the fix went by `copy_size_for`, which allows for the next growth and for a sweep. That held back an index of 39 extents where 56 fitted. The fix now counts the extents of a freshly laid out index. One that has grown in steps can have a few more.

**What is left.** With that first form, seed 67 of `changes` ran differently and met another fault, which is not mended: shards with one key refused puts as full. Growth for keys that have come, and a larger log, are not held to this limit. See [the leads](../leads.md).

**Test.** `AnAnnouncementLeavesRoomForAFailover`, with the mutant `announcement_fills_the_view`.
