# `refill-brings-back-deleted-keys` and `full-refill-undoes-deletes`

**Found by** two independent tests of the archive.

**How it showed.** A game deleted surviving keys between `accept-loss` and the restore from the archive. Of 140,000, between 2 and 7 came back. In a cluster that was 96% full, half or all of them did.

**Cause.** A refill writes each key that has no record and may have been lost. A deleted key looks so if a given-up slot beside it has its 15 bits of fingerprint. All absent keys do once a full shard has dropped those slots. The archive hears of no delete while a loss is open.

**Fix.** Until the refill has ended, an archived key keeps its slot (`View::may_be_refilled`). A delete or an expiry leaves a ghost, which a refill does not replace. The ghost has already expired, so the keeper deletes it afterwards.

Matching each given-up slot with one archived key was rejected: nothing that is left says which of two keys it was.

**Cost.** While a loss is open, deleting an archived key frees its value, but not its key or slot.

**What remains.** A delete from before the acceptance that never reached the archive can be undone in the same way. It is an unsynced write in a shard with a loss, and its sync ends as unknown.

**Tests.** The story `KeysAreDeletedBesideLostOnesBeforeARefill`, with two mutants, and both scripts.
