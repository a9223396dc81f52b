# `garbled-slot-answers-lost`

**Found by** seed 21 of the story `AGetMeetsAGarbledSlot` at `d0f60f27`, which was one of 1,000.

**How it showed.** A get answered "lost" at once for a key whose standby was sound. The answer ended when the keeper had repaired the slot.

**Cause.** One in 512 wide changes of a slot passes its check, and one in 512 of those has the length that marks a slot which is lost with its key. Clients believed such a slot without asking its anchor, as they do before they call a key absent.

**Fix.** A slot that looks lost counts as damaged unless its anchor vouches for it. The request then waits for the repair.

**Cost.** A write takes one more round trip before it answers "lost".

**Test.** The story `RequestsMeetAGarbledSlotThatLooksLost`, with the mutant `garbled_slot_is_lost`.
