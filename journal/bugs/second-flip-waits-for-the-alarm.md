# A damaged slot waited for a pass over the whole index

**Found by** a review, as a lead.

**How it showed.** A bit flipped in a live slot soon after another had. Its key, and folding, waited for 5 s. With a shard of the brief's size one pass takes about 10 s, and the next would begin only after ten times that.

**Cause.** A client could only say that something was damaged. The keeper then read both indexes from the start, and such passes may take only a tenth of its time.

**Fix.** Clients and folds name the slot, and the scrub repairs that one before anything else. The pass still follows, for damage that nobody has met.

**What is left.** A slot waits while no standby has a complete index. Damage that passes a slot's check and leaves its fingerprint is still reported as damage to the record, and waits for the pass.

**Also tried.** Another lead said that a long scrub might stall writes. With 30,000 puts a second over 800,000 keys on a busy machine, 15 scrubs in a row raised the p99 from 57 to 71 ms, and none failed.

**Cost.** None.

**Tests.** The stories `BitsFlipInALiveSlotOneAfterAnother` and `BitsFlipInASlotThatOnlyFoldingMeets`, which both failed before.
