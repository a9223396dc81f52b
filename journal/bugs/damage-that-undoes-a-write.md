# Damage that passes a slot's check

**Found by** the project's own documents. Two other parts of this bug have files of their own: `damaged-log-end-undoes-a-write.md` and `accepted-log-loss-undoes-a-write.md`.

**How it showed.** Several bits of a slot's fingerprint flipped so that its check still passed, and a get said that the key was absent. An insert then stored the key twice. With a changed version,
a fold dropped a live record, or a replay let an old one win.

**Cause.** A slot must be one word, so that one CAS changes it, and its fields take 119 of the 128 bits. Whatever the code, nine bits of check pass 1 in 512 of random changes.

**Fix.** The 46 random bits of a version now serve as the check.

- The version is stored scrambled with the other fields, so any damage that passes the nine bits leaves a random one. Whoever goes by a version that it knows is then safe: a get that finds its record,
  a poll, the value cache, and a writer that remembers its key.
- That leaves those who conclude that a slot holds something else: an absent get, an insert, a fold, a replay, and whatever marks a slot as lost. They compare the version with the slot's anchor, in a second table.
  A random version is close enough once in 2^23 times, which makes 2^32 with the check.
- A version only rises, and slowly, so clients never write an anchor, and no CAS has to change two words. A slot that has drifted from its anchor is confirmed by its record instead.
  An anchor that is old or damaged therefore costs a READ, and never an answer.
- A replay cannot ask the record, since a checkpoint may name one that is long dead. It need not: a version that is too high stays in the index, far from its anchor, and one between the anchor and the log is unlikely.
  Only one below its anchor counts as damage there.
- A slot that is given up now rises by one step, and not by up to 2^38, so that its anchor still holds.

**Cost.** An index takes 20 bytes for each slot, and not 16, and so a quarter longer to copy. Six servers of 256 MiB hold 15% fewer values of 30 bytes. An absent get and an insert send three more READs of 32 bytes, in rounds that they had already. A write that finds its key absent
and changes nothing takes one more round trip. Reading a slot's version takes five multiplications. A key that is lost while its slot has drifted makes the absent keys of its bucket answer "lost" too.

**Tried before.** Reading the record of every neighbour before calling a key absent made absent gets three to four times as slow, made them wait for every server, and closed only that one use. A slot of 32 bytes
would need a lock in every READ of the server. No field can spare 23 bits.

**Tests.** `tests/repros/damage-that-undoes-a-write.py`, `Slot.DamageThatPassesItsCheckDoesNotFitItsAnchor`, and `tests/sim/keeper/slot_stories.cpp` with its three mutants that ignore the anchors.
