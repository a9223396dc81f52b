# `snapshot-unnoticed-without-etcd`

**Found by** an independent test of the record of requests.

**How it showed.** While etcd was out and one server was paused, a holder of blocks was put back to a snapshot of 7 s before. Nobody noticed, status said whole, and one later stop lost 3 to 7% of the keys.

**Cause.** A keeper raises no progress count while a member that is up is out of reach, since that member may be the only witness against another. Normally the view drops it within a second. Without etcd it
cannot, so the counts stood still while folding wrote new blocks.

**Fix.** The keeper goes on raising the counts as soon as it would have dropped that member: the member counts as down, and the others are a quorum. That gives up no more evidence than the commit would have.

**Tests.** The story `AServerGoesBackWhileEtcdAndAnotherServerAreOut`, and the bug's script.
