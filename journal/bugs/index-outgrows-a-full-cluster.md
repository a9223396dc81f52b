# An index outgrew a nearly full cluster

**Found by** the stories `AFullClusterLosesItsHome` and `AFullClusterLosesItsStandby`, which failed on a sixth of their seeds or more, and had been changed to fill the cluster twice. It is also why `new-group-inflates-usable-bytes` gave no verdict.

**How it showed.** A fast load was refused as full at about 96%. A few seconds later the index shrank, and there was room again.

| cause | fix |
|---|---|
| The index grew for the keys that the rate of the load foretold, although their values could not fit. A limit on each step only made it take many: from 5,528 slots to 8,392 in six, for 4,400 keys. | Growth that can wait is left out if the shard would then be full sooner. No step goes beyond the keys that would fit beside it, at the size of the latest ones. |
| Shortly before an index is due to grow, room is kept for a second one. That could fill the shard, which then got no more keys, and so never began the rehash that would have given the room back. | The index grows early in that case (`Resizer::will_make_room`). |
| Puts were refused for the moments until that rehash had ended. | Such a refusal is put off for up to 2 s, once for each size of the index. Folding waits meanwhile, so the shard stores no more than before. |

**Tried, and not enough.** The first fix alone still failed 9 seeds of 40. Its first form judged by the room beside the present index, and let a step of 6% cost the smallest servers a quarter of their quota.

**A fault of the fix.** A review found a cluster of 256 MiB servers that stayed full at 183 MiB, where 0.3.0 stored over 200, once in ten runs. Its index had taken a step that room had cut to the least, and such a step did not count as growing ahead, so it was never given back. It now counts (`Sizing.GivesBackAStepThatRoomHadCutShort`). That cause was read from the run's figures.

**Cost.** Writers can be slowed for 2 s where they were refused. If small values follow large ones, the first step may be smaller than it was.

**Not mended.** A rehash that takes longer than 2 s, or cannot begin, still lowers `usable_bytes` while it is due. What a flood of tiny records does to small servers is in [a file of its own](tiny-records-overfill-small-servers.md).

**Tests.** Both stories, which again assert after the first refusal and passed 150 seeds each, `Sizing.ExpectsKeysLikeTheLatest`, and that script.
