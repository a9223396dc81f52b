# backup-in-parts-keeps-a-loss-open

**Found by** an independent test of 0.5.0.

**How it showed.** A backup in parts succeeded with lists that had lost pages, and `restore --check` called it sound. After the next loss its restore failed at every try, so the loss stayed open.

**Cause.** Only a backup in one part counted pages. The restore replaced a broken collection with the equally broken one, and gave up before it had ended the loss.

**Fix.** The first part [judges for all](../restores-copy-pages.md#judging-a-backup). For files that exist already, `--check` and the restore name such keys. The restore replaces no value with one, and ends the loss before it fails.

**Tests.** The script of this name, `PagesInParts.ThatAreLostFailTheBackup` and `Pages.ThatAFileLacksAreNamedAndReplaceNothing`. The script passes `--allow-torn`, since its pipelined pushes are transactions.
