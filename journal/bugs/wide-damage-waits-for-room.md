# `wide-damage-waits-for-room`

**Found by** a review of [the fix for flipped bits](flip-after-a-crash-finds-no-room.md).

**How it showed.** More than a byte of a live slot was damaged, and no server had room for another copy. The key stayed unavailable.

**Cause.** Only a replay can tell what such a slot was, and the keeper got one by making a standby the home, which needs a new standby.

**Fix.** Without that room the home stays, and the logs are merged and replayed into it, as after a lapse (`Change::mends_home`). The replay starts that slot from a standby's checkpoint.

On a home that stays, a stale client can still release a claim that the damage had wiped out. That would take back a new claim with the same count, and two writers could get one number. So the repaired slot starts with 45 of its 63 claims.
A late release fits only if 46 had piled up on the slot when it was damaged. A new home has no such gap, so it is still the first choice.

**Cost.** The key's next writer waits for those claims to go stale.

**Test.** The story `ALiveSlotIsGarbledAndNoServerHasRoom`, which was seen to fail first.
