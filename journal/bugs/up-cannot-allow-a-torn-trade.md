# `up-cannot-allow-a-torn-trade`

**Found by** an independent test of the operator's tools.

**How it showed.** `tessera up --archive` refused an archive in which the fate of an intent was lost, and named a flag that it lacked.

**Cause.** It passed on only `--allow-older`.

**Fix.** It takes `--allow-torn` too.

**Cost.** None.

**Test.** The script, which failed for its finder before the fix.
