# Damage that passes a slot's check

**Found by** the project's own documents. Two other parts of this bug are closed: see `bug-damaged-log-end-undoes-a-write.md` and `bug-accepted-log-loss-undoes-a-write.md`.

**How it shows.** Several bits of a slot's fingerprint flip so that its check still passes, and a get says that the key is absent.

**Cause.** A slot must be one word, so that one CAS changes it, and its fields take 119 of the 128 bits. Whatever the code, nine bits of check pass 1 in 512 of random changes.

**What is closed.**

- A parity bit beside the CRC-8 notices any three flipped bits, and any odd number.
- An empty slot must pass its hash of 23 bits too, so damage no longer makes a key's slot look empty.
- A scrub finds a slot that passes its check and differs from the other copy's in a way that no write explains. The records decide which is right. Before, it could copy the wrong one over the right one.
  A live slot that is wrong is first made to fail its check, since the copy for the new home would otherwise take it along.

`Slot.ShowsAnyThreeFlippedBits`, and the stories `ALiveSlotIsDamagedAndPassesItsCheck` and `ASavedSlotIsDamagedAndPassesItsCheck`, show these.

**What is open.** Four or more flipped bits in a full slot can pass until the next scrub. `tests/repros/damage-that-undoes-a-write.py` shows that.

**Tried.** Before a get or an insert calls a key absent, it read the start of the record of every other key in the three buckets, and compared each with its slot. That passed the script. It is not in the product:

- Absent gets took three to four times as long, and inserts up to twice, on a busy machine. Both then also wait for every server with a neighbour's record, which failed the story `ABacklogPassesGetsThatAreStuck`.
- A record that is damaged beyond repair then makes every absent key of its bucket unavailable.
- It closes only the false "absent". A writer that remembers its key, a poll, the value cache and a fold all still go by a slot's version without its record.

**Not tried.** A second table with each slot's fingerprint would send only the few slots that disagree with it to their records. A check of 15 bits would notice any five flips, but
needs six bits from the version, the fingerprint or the address, each of which sets a documented limit.
