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
