# A damaged slot waited for room that a loss had taken

**Found by** an independent test of the fix in `flip-in-a-full-cluster.md`.

**How it showed.** A cluster was 95% full, lost a server, and was overwritten until status said that it could lose no other. A bit then flipped in a live slot. The key stayed unavailable, and a scrub still exited with 0.

**Cause.** Every repair of a live slot was a failover, which needs a new standby, and blocks had taken the room that was kept for one.

**Fix.** For damage to one byte or two bits, the scrub works out the word that the slot was, has its record confirm that, and swaps it back. Nobody changes a slot that fails its check, so it is as if the slot had stood still.
The stored version depends on the claims too, so the record confirms those as well. A move of the record may have passed the slot by, and the new address is then taken from the checkpoint.

**What is left.** Wider damage needs a replay, because only a sealed log can say what the slot was. That [no longer waits for room](wide-damage-waits-for-room.md).

**Cost.** None. A flipped bit no longer pauses its shard or leaves it less than whole.

**Tests.** `tests/repros/flip-after-a-crash-finds-no-room.py`, and the stories `ABitFlipsInALiveSlotAndNoServerHasRoom` and `ABitFlipsInALiveSlotAsItIsMoved`.
