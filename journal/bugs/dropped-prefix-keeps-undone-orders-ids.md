# `dropped-prefix-keeps-undone-orders-ids`

**Found by** an independent test of the restore's fixes.

**How it showed.** A prefix was dropped before a power cut, so an older backup rolled an order back. When the order was sent again, it succeeded and changed nothing.

**Cause.** The archive's restore added the order's id to the backup's older value.

**Fix.** It is that of `dropped-prefixs-ids-make-lost-keys-absent`.

**Cost.** There is no further cost.

**Test.** The script, which failed for its finder before the fix.
