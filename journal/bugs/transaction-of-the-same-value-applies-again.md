# `transaction-of-the-same-value-applies-again`

**Found by** an independent test of the client libraries.

**How it showed.** A `transact` that set a key to its present value ended as applied. Its repeat then undid a later write.

**Cause.** The header took an unchanged value for a key that is only checked, and a transaction that only reads spends no id.

**Fix.** `Item::set` always writes. A function that returns `TESSERA_WRITE` also spends its id if it changes nothing, which covers an assignment to `value`, and C and Python.

**Cost.** Such a transaction with an id now writes its first key.

**Tests.** `Transactions.AFunctionThatAsksToWriteSpendsItsId`, its twin in Python, and the script.
