# A transaction across a prefix that awaited its backup

**Found by** a review. Nobody has run the power cut itself.

**How it could show.** A prefix is added to the archive while some of its keys still await a backup. A transaction changes a key of an old prefix, and deletes one of the new. After a power cut the archive has the first change, and the backup brings the deleted key back.

**Fix.** Such a transaction is refused until the loss has ended, as it was before the prefix was added. Refusing to add the prefix would not do, because the loss may come just after that.

**Test.** The story `APrefixIsAddedWhileItsKeysAwaitABackup`, with the mutant `trade_spans_a_refill`.
