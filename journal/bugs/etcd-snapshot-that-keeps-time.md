# etcd-snapshot-that-keeps-time

[Every group now has its own votes](../votes-of-a-small-group.md), which ends it. What follows is from before that. It was what was left of [`etcd-memory-snapshot-splits-a-small-group`](etcd-memory-snapshot-splits-a-small-group.md).

**Found by.** A review of that fix. A review of the promises added the young snapshot.

**How it shows.** etcd comes back from a snapshot of its memory with its old start time and a date that passes for right, and a key can be created on both sides of a split. The date passes in two cases:

- The restored machine counts the time since the snapshot as sleep, or its clock is slewed until it is right.
- The snapshot is young. A clock may be 3 s behind and the date has whole seconds, while half of a group goes on alone in under a second. The script gave two histories with a snapshot that was 0.7 s old.
  A clock that was ahead, or a slow answer, adds its time to the age that passes.

**Why the first case has no fix.** Take two histories. In the first, half of a small group and its keeper lose power at some instant, and etcd sits idle until a new keeper starts.
In the second, etcd's snapshot is taken at that instant, the half is only cut off and goes on, and etcd is put back before the new keeper starts. That keeper can
ask only the other half and etcd. The other half has heard nothing since that instant in either history, and etcd has the same memory and the same time in both. So the
keeper acts alike in both. The first is an ordinary crash, after which it must fail over. In the second that gives two histories.

The argument rests on three things:

- *The cut-off half goes on before the restore.* It must do so within 10 s, since it cannot tell the split from a crash either. So the argument covers any snapshot that is older than that, but not a young one.
- *Every clock of etcd's machine is put right.* A monotonic clock that does not count sleep would give the snapshot away. A hypervisor can advance that clock too, and the machine then looks like one that was only paused.
- *Nobody else remembers.* A third place that is never restored would do, and that is what `2m+1` votes are.

**Tried for the second case, and not kept.** The half that goes on can wait until any snapshot from before its fence is too old to pass. A failover that needed etcd's vote waited for 4.5 s before it made the view active. That passed the script with `--young`, but:

| with the wait, on a busy machine | result |
|---|---|
| etcd's clock is 2 s ahead. | The key was still created twice, in one run of two. A wait that allows for a clock that is 3 s ahead takes 7 s or more. |
| Half of a 2+2 group dies with etcd's leader. | Service resumed after 6.4 s, in place of 2.0 s. |
| A rack dies, and a member of etcd is far away. | 8.6 s, in place of 1.5 s. |

So the wait left the wrong answer possible, and took most of the 10 s from every ordinary loss of a rack in such a group.

**What else was considered.** etcd's leases run on a monotonic clock, but every election renews them, and a rack that dies may take the leader.
Giving etcd's vote only to a keeper that has watched it throughout would stop the first history for good.

**Test.** The script is expected to fail, also with `--young`. It takes no real snapshot: a proxy shows the start time and the date that one would. `VotersModel.OnlyASmallGroupReliesOnARestoreStartingANewRun` shows that a group with `2m+1` votes is safe.
