# `restore-hangs-after-a-second-power-cut`

**Found by** an independent test of the operator's tools.

**How it showed.** The servers restarted in a restore's last wait, which then never ended.

**Cause.** It gave up only if a shard had no keeper.

**Fix.** It also does after 30 s in which a shard has a new loss, or the keepers have not taken up the change.

**Cost.** None.

**Test.** The script, which failed for its finder before the fix.
