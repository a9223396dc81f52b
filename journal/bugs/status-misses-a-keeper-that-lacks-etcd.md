# status-misses-a-keeper-that-lacks-etcd

**Found by.** An independent test of the warning for `keeper-that-lacks-a-member-of-etcd`.

**How it showed.** `status` and `ok-to-stop` gave no warning when only one keeper's file lacked a member of etcd, or when keepers lost their route to
a member after they had started. The loss of a rack with a member then stopped a small group.

**Cause.** The check looked at the members that any view had named, and not at those that each keeper reaches now.

**Fix.** Each keeper compares the members that it can use with those that are up, which a member shows as `etcd_network_active_peers`. So a member that is merely down raises no alarm. The result goes into its heartbeat,
for `status` and `ok-to-stop`. It also goes into every keeper's reports, so that `can_lose` and `whole` leave etcd's vote out, with no need for etcd. The outage itself remains while a firewall hides a member, since
[one member proves nothing](surviving-etcd-member-votes-twice.md).

**Cost.** A small group can be degraded for some seconds when a member of etcd falls silent or starts.

**Tests.** The story `StatusCountsOnNoVoteThatKeepersWouldRefuse`, and the script.
