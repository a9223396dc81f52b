# `power-cut-tears-a-sale-of-an-expiring-key`

**Found by** an independent test of the archive.

**How it showed.** Sales deleted offers that lived for 55 s. After a power cut, up to 92 synced offers were gone with no receipt.

**Cause.** The restore took a delete within 60 s of a key's expiry for an undo and an expiry, and so kept it without its commit.

**Fix.** The guess is gone. The archive already says what the write was: on an archived key, the record that ends an intent makes no other change, so an undo leaves even an expired value. A client now keeps that rule too while it knows that its view is behind.

**Cost.** None. Archives of the last release gain from it too.

**Tests.** The script, `ArchiveCut.ADeleteThatLacksItsCommitIsLeftOutHoweverSoonTheKeyExpires`, and the story `AFairOfArchivedAndOtherKeysOutlastsPowerCuts`, with the mutant `no_delete_is_a_finish`.
