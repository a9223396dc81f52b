# etcd-snapshot-that-keeps-time

It is open. It is what is left of [`etcd-memory-snapshot-splits-a-small-group`](bug-etcd-memory-snapshot-splits-a-small-group.md).

**Found by.** A review of that fix.

**How it shows.** The restored machine counts the time since the snapshot as sleep, or its clock is slewed until it is right. etcd then has its old start time and
the right date, and a key can be created on both sides of a split.

**Why it has no fix.** Take two histories. In the first, half of a small group and its keeper crash at some instant, and etcd sits idle until a new keeper starts.
In the second, etcd's snapshot is taken at that instant, the half is only cut off and goes on, and etcd is put back before the new keeper starts. That keeper can
ask only the other half and etcd. The other half has heard nothing since that instant in either history, and etcd has the same memory and the same time in both. So the
keeper acts alike in both. The first is an ordinary crash, after which it must fail over. In the second that gives two histories.

**What was considered.** etcd's leases run on a monotonic clock, which does not count sleep, but every election renews them, and a rack that dies may take the leader.
Giving etcd's vote only to a keeper that has watched it throughout would stop the first history for good.

**Test.** The script is expected to fail. `VotersModel.OnlyASmallGroupReliesOnARestoreStartingANewRun` shows that a group with `2m+1` votes is safe.
