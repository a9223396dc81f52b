# `archived-id-outlives-its-order`

**Found by** an independent test of restores.

**How it showed.** A transaction with a request id read an archived key, and changed another. After a power cut and a restore, its repeat ended as applied, and the change was missing.

**Cause.** The first key remembers the id. The archive brought that key back, and the backup an older value of the other. Only the opposite mix was refused.

**Fix.** Such a transaction is invalid too, and its message says how to order the keys.

**Cost.** A program that makes one must put another key first.

**Tests.** The story `AnArchivedPurchaseChecksAnotherKey`, which fails with the mutant `id_outlives_change`, and the script.
