# `trades-get-healthy-saves-refused`

**Found by** an independent test of the fix for `burst-of-transactions-all-fail`.

**How it showed.** While one group was silent, transactions across both got all plain writes to the other refused.

**Cause.** Each step counted against its shard's log until the transaction ended.

**Fix.** It counts only until the transaction starts, and its writes count from then on.

**Cost.** None.

**Tests.** The story `TradesWaitForASilentGroup`, which fails with the mutant `steps_stay_charged`, and the script.
