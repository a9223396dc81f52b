# repeated-part-names-swept-pages

**Found by** an independent test of 0.5.0.

**How it showed.** A part of a restore with `--overwrite` was killed and repeated. Lists that had taken pushes in between answered "lost".

**Cause.** Merges had dropped the restored levels, and sweeps had deleted the pages of both parts. The repeat named those levels again, with only its own share of the pages.

**Fix.** Each try [copies all the pages to new levels](../restores-copy-pages.md). A head whose fate is unknown is not sent again either, by the restore or by its client.

**Tests.** The script of this name, `Copies.OutlastMerges` and `Copies.ThatStopLeaveTheKeyAsItWasAndCanBeRepeated`. The script has further lists, so that the kill still lands although lists now come last.
