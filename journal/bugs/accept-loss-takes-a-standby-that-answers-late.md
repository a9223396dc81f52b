# accept-loss-takes-a-standby-that-answers-late

**Found by.** A review of the fix for [accept-loss-takes-a-standby-that-answers](accept-loss-takes-a-standby-that-answers.md). 0.3.0 gave such a standby up in any case.

**How it showed.** The keepers were cut off from a shard's last copy, and status showed its server as `UNHEARD`. That server's packets to the operator were dropped for 1.3 s, and `accept-loss --yes` gave the shard up.

**Cause.** A look at the cluster waits 4 s for a server that the view has as up, but only the usual second for one that it has as down. One lost SYN takes that long.

**Fix.** `accept-loss` waits 4 s for every server while it makes its list.

**Cost.** That look takes 4 s in place of one while a server is silent. A server that stays silent for longer is still given up, as the operator asked.

**Test.** The script, which fails without the fix.
