# `resent-exec-loses-its-kept-watch`

**Found by** an independent test of 0.5.0.

**How it showed.** An `EXEC` failed in a stall, and its client logged that in another `MULTI`. The repeat then ran unguarded, and turned a purse of 150 into 40.

**Cause.** A transaction on other keys dropped the kept watch.

**Fix.** Only a transaction on exactly the same keys counts as the repeat, and uses the watch up. Others pass it over. The very next one is also guarded if it shares any key, as it was before, since a repeat may have a new key for its receipt. Asking for a watched key there was too little (`kept-watch-misses-a-new-receipt`).

A first fix took every transaction that shared a key, or had none, for the repeat. An independent test showed both faults of that: a report to the purchase's own log still used the watch up (`kept-watch-goes-with-a-publish`), and a forgotten watch aborted an unrelated `MULTI` a hundred transactions later (`stale-watch-drops-a-later-multi`). A later transaction on exactly the same keys still cannot be told from the repeat.

**Tests.** `Commands.AKeptWatchOutlastsTransactionsOnOtherKeys`, and the four scripts.
