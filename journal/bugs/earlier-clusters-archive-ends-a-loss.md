# `earlier-clusters-archive-ends-a-loss`

**Found by** an independent test of the operator's tools.

**How it showed.** An operator named the folder of an earlier cluster. That ended the loss with old values, and the right folder was then refused.

**Cause.** Every check of a copy's age was skipped for another cluster's archive.

**Fix.** `insist_on_latest` refuses it in a cluster that has an archive of its own.

**Cost.** Such a restore needs `--allow-older`.

**Test.** The script, which was seen to fail before the fix.
