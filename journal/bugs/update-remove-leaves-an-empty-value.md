# `update-remove-leaves-an-empty-value`

**Found by** an independent test of the client libraries.

**How it showed.** A function that called `Item::remove` in an `update` stored an empty value, so a coupon was redeemed five times.

**Cause.** Only a transaction looked at `present`.

**Fix.** `Item::remove` notes that it was called, and an update then deletes the key.

**Cost.** None.

**Tests.** `Transactions.AnUpdateAndATransactionTreatAnItemAlike`, and the script.
