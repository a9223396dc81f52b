# `etcd-is-full`

**Found by** a replay of another system's public report.

**How it showed.** With etcd over its quota, status, `/health` and `ok-to-stop` said that all was well, and the next failover never came.

**Cause.** They judged etcd by reads and leases, and a full etcd still serves both.

**Fix.** Keepers try a commit every 5 s, and status and `ok-to-stop` try one when they run. Its put is in the branch that is not taken, so it makes no revision, but etcd still holds it against the quota.
See [the etcd client](../etcd-client.md). A failover is still impossible until the operator makes room, and all three now say so.

**Cost.** One write to etcd's log for each keeper every 5 s.

**Tests.** `Etcd.ATrialCommitChangesNothingAndFailsOnceEtcdIsFull`, the story `EtcdIsFull`, and `tests/repros/etcd-is-full.py`.
