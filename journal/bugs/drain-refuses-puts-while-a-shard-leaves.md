# `drain-refuses-puts-while-a-shard-leaves`

**Found by** an independent test of changes to a cluster. At 70% full and with no fault, a drain sent a shard to another group. The shard that stayed refused every put as full until that move had ended.

**Cause.** The drained server's room was gone at once, while the leaving shard kept its share until its last block had gone. The command weighed only the end state.

**Fix.** Until such shards have left, the drain spends the room that was kept for a loss, as a crash of that server would. No shard takes more than it may hold in the end. The commands weigh that passing state too, and so refuse a drain of several servers for which even this is too little.

**Cost.** A nearly full group may show `can_lose` 0 during such a move.

**Tests.** `Room.ADrainThatSendsAShardAwayKeepsTheQuota`, and the script.
