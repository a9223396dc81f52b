# `firewall-fakes-a-death`

**Found by** an independent test of the core, as was `flip-and-a-firewall-lose-keys`.

**How it showed.** In a split by REJECT, `accept-loss --yes` gave up a live majority. Both sides served, and 20 acknowledged puts vanished. Likewise, damage in one server and a REJECT of another for 3 s lost keys for good.

**Cause.** Three rules took a refused connection for the end of a server's memory: the count of votes once a loss was accepted, the rebuild of a segment with too few good blocks, and the wait for a copy's log after a lapse. The third was not on any list. A story showed that it gave an old value when the home had gone back to a snapshot.

**Fix.** All three treat a server that refuses as they treat a silent one (`may_return` in `keeper/failover/election.h`). Only a new process at its address, or the operator, ends the wait. A refusal still starts a failover at once, which the votes make safe. So the mutant `broken_call_is_death` guards no safety rule any more, and is gone.

**Cost.** Giving up a crashed majority needs `--switched-off`. If a home or a standby crashes while no keeper has the other copy in view for 2 s, the shard waits until that server is started again or the operator vouches for its death. That includes a crash of the home while its standby pauses for so long. Eight stories and six tests on real processes relied on a refusal. Most now restart the server, and the others vouch for its death. Two reviews found that they so ask for less than before, which is part of this cost.

**Test.** Both scripts, `Election.ServersThatRefuseAreGivenUpOnlyOnTheOperatorsWord`, and the stories `ARebuildMeetsDamageWhileAFirewallHidesAServer` and `AHomeGoesBackWhileAFirewallHidesItsStandby`.

**What still tells the two apart.** Status lists a server that refuses only the operator, but keepers give up no member that they have up. A cold start waits for any silent server and not for one that refuses, but it rests on all copies having restarted, and on a quorum. `Witnesses::rule_out_a_lost_view` is stricter with silent servers. `EtcdIsLostWhileTheOnlyServerWithAViewIsBehindAFirewall` was written to show harm there, and found none.
