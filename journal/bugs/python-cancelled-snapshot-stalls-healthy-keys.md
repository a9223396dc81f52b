# A cancelled snapshot held up healthy keys

**Found by** an independent test, with one group paused.

**Cause.** Five places told writes from reads by their operation, so a snapshot, which is a transaction, passed for a write. Later requests on its keys waited for it.

**Fix.** They all ask `Request.writes`, which knows a transaction that only reads.

**Tests.** `test_only_a_transaction_that_may_write_counts_as_a_write`, and the script.
