# `lapse-drops-a-damaged-frame`

**Found by** a review.

**How it showed.** The keeper died, a put was acknowledged, and the home went back to before it. The put's frame was damaged on the standby. After the replay, a get gave the older value.

**Cause.** The merge of the logs took only whole frames from another copy. That is right in a failover, where the heir has every acknowledged frame, but not after a lapse.

**Fix.** After a lapse, a chunk with a lost frame is taken from the other copy with its entry and its fill, and the home's own whole frames are laid over it. The replay then marks the key as lost.

**Cost.** If the damage also hides whose frame it was, the shard now waits for the operator, as it does after such damage in a failover.

**Tests.** The stories `ARestoredHomeLacksAFrameThatIsDamagedOnTheStandby` and `ARestoredHomeLacksAChunkThatIsDamagedOnTheStandby`, with the mutant `lapse_drops_damage`.
