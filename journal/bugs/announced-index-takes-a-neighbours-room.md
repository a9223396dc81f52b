# `announced-index-takes-a-neighbours-room`

**Found by** a story that was written for [a lead](announced-index-fills-the-view.md). It announces 20,000 keys to four shards, and then fills only one, with placed keys.

**How it showed.** That shard took 590 values before it was full, and 1,015 with no announcement. In other seeds its puts ran out of time with "the index must grow".

**Causes.**

- Every berth is as large as the group's largest copy, but only a shard that was short of room itself gave its announced index back. The empty ones never were.
- Homes are spread when they leave less room than the group has. That was reckoned for all the announced keys and a margin. Where those left no room at all, one home seemed as good as ten, so the indexes grew until they filled it.

**Fix.** An announced index grows only while the fullest neighbour's lead over its own shard could grow by half, and shrinks once it could not grow by a fifth. Homes are reckoned for as many of the announced keys as leave any room.

The first form put that margin on all that the neighbour stores. An even load to 88% of the capacity would then have shrunk every index shortly before its end. The second also found too few homes where there could be no more, depending on the copies' present size. In seed 96 of `changes`, indexes then grew and shrank without end. So they did in seeds 253 and 265, while the test for shrinking reckoned with a larger index than the one that had been granted.

**What is left.** Shards hear of each other once a second. So one that takes the last sixth of its room sooner than its neighbours can shrink still refuses puts until they have. An index also gives no way to another group's shards, beside which a failover may put it.

**Test.** `AnAnnouncementTakesNoRoomFromANeighbour`, with the mutants `announcement_ignores_neighbours` and `announcement_fills_the_homes`.
