# `restore-hangs-without-keepers`

**Found by** an independent test of the operator's tools.

**How it showed.** With no keeper, a restore's last step waited for ever, and ignored SIGTERM.

**Cause.** That wait had no limit, and looked for a signal only once the keepers had taken up its change.

**Fix.** It looks for one after every reading of the status, and gives up when a shard has had no keeper for 30 s. The change stays stored.

**Cost.** None.

**Test.** The script, which failed before the fix. It tests the signal, and not the 30 s.
