# `failed-erase-drops-confirmed-additions`

**Found by** an independent test of the fix for `unknown-addition-outlives-an-erase`.

**How it showed.** An addition ended as applied and was never counted, beside its client's erase that timed out.

**Cause.** The erase emptied the additions in flight as it began.

**Fix.** It then empties only the unknown ones, and the earlier others once it has succeeded.

**Cost.** None.

**Tests.** The story `AnEraseFailsBesideAnAddition`, which fails with the mutant `erase_drops_live_additions`, and the script.
