# `one-crash-in-each-group`, `drain-joins-two-groups` and `crash-in-each-group-while-whole`

**Found by** the docs, which had lowered the promise to `m` losses between both groups, and then shown by scripts. While a shard moved to another group, one crash in each
lost keys, and status said "whole". The drain of a single server could set off such a move.

**Cause.** The rebuilder moved a segment one block at a time, so it had blocks in both groups. A standby that was lost meanwhile was replaced in the new group, while the home stayed in
the old one. Status counted such copies as if they shared one allowance.

**Fix.** Blocks never cross. The cleaner writes the records of a segment that was left behind to new segments, the weakest first and at the pace of rebuilds (`keeper/space/crossing.cpp`).
Switching a segment's entry to new blocks all at once was not tried, because an entry is several words on several servers. Unless some group has `m+1` copies, a failover makes up that number in
the working group (`servers_that_count`). `index_can_lose` counts only the group with the most. The simulator's crash budget now allows `m` crashes in each group.

**Cost.** A move between groups passes every record through the keeper and rewrites its slot, where it used to copy blocks. I did not time it. A lost block in the old group is not rebuilt, so its segment is
short until it has crossed. A segment with damage beyond repair cannot be cleaned, and holds up the drain of its group until `accept-loss`.

**Tests.** The stories `AServerOfEachGroupCrashesWhileSegmentsCross` (mutant `blocks_cross`) and `AStandbyIsLostAsItsShardIsToChangeGroups` (mutant `copies_across_groups`), and the three scripts.
