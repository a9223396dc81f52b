# A restore after a loss needed more room than the keys had

**Found by** an independent test.

**How it showed.** A cluster of 30-byte values was 92% full and lost two servers at 4+1. After `accept-loss --yes`, the restore stopped as full, and a third of the keys still answered "lost". At 64% it succeeded.

**Cause.** A restored key takes a new slot beside its given-up one, so its shard's index doubled until the restore had finished.

**Fix.** When a restore finds a shard full that has many given-up slots, a rehash drops them. The view that names the new index says that any key which the index lacks may be lost, and clients answer so until the loss is settled.
A rehash is fenced, so no client sees the new index under an older view. A client takes that flag from its view before it reads the buckets, since the restore could otherwise put the key back and finish in between.

**Cost.** In that case only, the shard's absent and new keys answer "lost" until the restore has finished. It was refusing them as full before. A restore after a loss now waits 30 s for room, and not 5.

**Rejected.** A restored key could take over a lost slot with its fingerprint. But that slot may be a twin's, which would then answer "absent" and take writes before it is restored. That trades a refusal for a wrong answer.

**Tests.** `tests/repros/restore-after-a-loss-needs-room.py`, and the story `ARestoreFindsTheShardFullOfGivenUpSlots`. The script has 15% fewer keys than it had, so that it is still 92% full with the anchors, and it now reads them all back.
