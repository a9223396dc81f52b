# `keeper-forgets-intents`

**Found by** a review.

**How it showed.** A keeper ended within 4 s of folding a dead client's intent. The intent stayed, so its key kept two values and could not expire.

**Cause.** The list of such keys was only in the keeper's memory.

**Fix.** The record's segment also counts one byte as expiring in 30 s. The census already keeps that, and the sweep for expired keys now names pending records.

**Cost.** A segment that got a pending record is read once more, at the sweep's slow pace.

**Tests.** The story `AKeeperIsReplacedAfterAnOwnerHasDied`, which fails with the mutant `keeper_forgets_intents`.
