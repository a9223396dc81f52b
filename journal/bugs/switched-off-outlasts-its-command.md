# `switched-off-outlasts-its-command`

**Found by** a review of the fix for `power-cut-half-stays-dark`.

**How it showed.** `accept-loss --yes --switched-off` failed on a machine that reached etcd but no server. In a split of the network just afterwards, the keepers went on with a minority, `accept-loss --yes` asked
for no such flag, and a key was created on both sides.

**Cause.** When the command found no view, it stored the operator's word for every server. That word stood for 30 s whatever the timeout, and by the operator's own clock.

**Fix.** It is stored only if some server answers, and lapses with the command's timeout, by the servers' clocks.

**Test.** The bug's script.
