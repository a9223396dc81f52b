# `no-backup-gives-up-a-new-clusters-archive`

**Found by** an independent test of the operator's tools.

**How it showed.** In a cluster made with `--for-restore`, `accept-loss --no-backup` made synced keys absent, and the archive's restore was then refused.

**Cause.** It had its own test for an archive, which went by the spec alone.

**Fix.** It shares `may_have_an_archive` with `restore`.

**Cost.** It needs `--without-archive` there.

**Test.** The script, which was seen to fail before the fix.
