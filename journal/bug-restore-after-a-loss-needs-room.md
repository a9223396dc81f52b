# A restore after a loss needs more room than the keys had

**Open.** An independent test suspected it, and `tests/repros/restore-after-a-loss-needs-room.py` shows it.

**How it shows.** A cluster of 30-byte values is 92% full and loses two servers at 4+1. After `accept-loss --yes`, the restore stops as full, and a third of the keys still answer "lost". At 64% it succeeds.

**Cause.** A restored key takes a new slot beside its lost one, so its shard's index doubles until the restore has finished.

**Rejected.** A restored key could take over a lost slot with its fingerprint. But that slot may be a twin's, which would then answer "absent" and take writes before it is restored. That trades a refusal for a wrong answer.
