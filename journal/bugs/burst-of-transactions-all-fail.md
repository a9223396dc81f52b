# `burst-of-transactions-all-fail`

**Found by** an independent test of the client libraries.

**How it showed.** One client's 7,000 commits on distinct keys were all accepted, and nearly all failed.

**Cause.** A transaction was charged to its shards' logs only as its writes began, and only its first key's log was asked.

**Fix.** Its steps are charged from the submit until it starts, and the log of each key that it may write can refuse it.

**Cost.** A hash of each key at the submit.

**Tests.** `TransactionLimits.ABurstOfAnyKindIsRefusedByItsWeight`, and the script.
