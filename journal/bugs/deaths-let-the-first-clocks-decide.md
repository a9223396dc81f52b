# `deaths-let-the-first-clocks-decide`

**Found by** an independent test of the fix for `last-death-stops-the-clusters-time`, which caused it.

**How it showed.** Three clocks of seven were 10 minutes ahead, and two of the other servers had died. A get ran on a wrong machine while the last two were 0.2 s late. All 20 keys with five minutes to live vanished.

**Cause.** The dead were left out as soon as the servers that had answered so far agreed with the caller, so three were a majority of five.

**Fix.** The dead are left out only once every server that keepers have as up has answered. One that is down counts as dead even if it still has its vote, which keeps the earlier fix.

**Cost.** While half of the servers are down, requests that need the time wait if one more is silent, until a keeper has marked it as down.

**What was left.** Nothing tells a server that has been silent for long from a dead one. That became [`silent-clocks-count-as-dead`](silent-clocks-count-as-dead.md).

**Tests.** `WrongMachine.WaitsForTheLivingBeforeItLeavesOutTheDead` failed before the fix. The script has the bug's name.
