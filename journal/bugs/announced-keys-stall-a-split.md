# `announced-keys-stall-a-split`

**Found by** seed 2064 of the profile `wide`. That run could not be repeated on three later builds, and 60 seeds with announcements and most with splits passed. A trial story with large logs on small servers showed the same message in 9 of 40 runs.

**How it showed.** A shard said "it cannot split", because a server had no room for another log, and never did split.

**Cause.** An index grows for announced keys as far as the shard's capacity allows. But a child's log must go on the very servers that have its parent's copies, and the empty indexes had filled those.

**Fix.** A shard whose split has lacked room treats its announcement as it does when a neighbour is crowded: its index shrinks to what its keys need. The children then grow again.

Letting no index grow while a neighbour has yet to split was tried too. It does nothing for an index that has grown before the split is asked for, and no story needed it beside the fix.

**What is left.** Only the shard's own index makes way. That may be too little if its neighbours' are much larger. `tessera tune --keys 0` then frees them all.

**Test.** `AnAnnouncementHasTakenTheRoomOfAChildsLog`, with the mutant `announcement_keeps_a_childs_room`.
