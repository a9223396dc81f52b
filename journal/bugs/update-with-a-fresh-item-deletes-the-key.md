# `update-with-a-fresh-item-deletes-the-key`

**Found by** an independent test of a fix.

**How it showed.** A function that assigned `item = {.value = v}` deleted the key if that held `v` already.

**Cause.** A fresh item is not `present`, and a transaction took that with the same value for a removal. The fix for `update-remove-leaves-an-empty-value` had given updates that rule.

**Fix.** An update deletes only after `Item::remove`. A transaction tells a fresh item by its missing version.

**Cost.** None.

**Tests.** `Transactions.AnUpdateAndATransactionTreatAnItemAlike`, and the script.
