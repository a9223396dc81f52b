# `backup-gives-a-lost-key-its-old-value`

**Found by** an independent test of backups.

**How it showed.** A purchase had been answered and read when its anchor was given up. The purse answered "lost". A backup succeeded, and held the balance from before the purchase. So did the archive.

**Cause.** A restore undid every intent that had no decision. A client first asks whether the anchor's shard has had a loss since.

**Fix.** Both now ask the client's `fate_of`. A backup fails and names the keys (`archive/open_intents.h`). A restore from the archive names them as torn.
For that, each base of an archive notes the shard's last loss and the hash's seed, in an entry that the last release skips.

**What was not built.** A base could wait for every old intent, as it does for a lost slot. But a keeper does not know the other shards' losses, so after any loss each idle client would have held backups up for seconds.

**Cost.** A backup decodes each batch twice, which was not measured. While such a key is left "lost", a cold start waits for the operator's `--allow-torn`. Files of the last release lack the note, and still give the old value.

**Tests.** The script, `OpenIntents.*`, and the story `ADecisionIsLostBeforeItsDeleteIsFinished`, with the mutant `no_decision_is_abort`.
