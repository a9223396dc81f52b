# `resent-exec-loses-its-kept-watch`

**Found by** an independent test of 0.5.0.

**How it showed.** An `EXEC` failed in a stall, and its client logged that in another `MULTI`. The repeat then ran unguarded, and turned a purse of 150 into 40.

**Cause.** A transaction on other keys dropped the kept watch.

**Fix.** It passes the watch over, and leaves it in place. The cost is that the watch may abort one much later transaction on its keys. A transaction that shares a key with the failed one cannot be told from its repeat, and still uses the watch up.

**Tests.** `Commands.AKeptWatchOutlastsTransactionsOnOtherKeys`, and the script.
