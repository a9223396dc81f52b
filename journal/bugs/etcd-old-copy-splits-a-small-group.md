# `etcd-old-copy-splits-a-small-group`

**Found by** a review of [etcd's vote](small-groups-do-not-fail-over.md), and first taken to have no fix.

**How it showed.** At 2+2 on four servers the network split, and one half went on. etcd was put back to a copy from before, new keepers reached only the other half, and a key was created twice.

**Cause.** The old copy cast etcd's vote again. The argument against a fix was that a new keeper reads the same bytes as if the silent half had crashed. That holds for the keys in etcd, but a restore also
ends processes of etcd, and a crash of two memory servers does not.

| what might show a restore, as tried on etcd 3.4.23 | after `snapshot restore` | after a copied folder |
|---|---|---|
| Cluster id and member id | The same, given the same flags. | The same. |
| Raft term | 2, as it was before. | One more, as after any election. A rack that dies with etcd's leader would then stop the shard. |
| Revision | Lower, but the cut-off half never heard of the higher one. | Likewise. |
| Leases | Kept. | Kept. |
| **`process_start_time_seconds` in `/metrics`** | New. | New. |

**Fix.** A view names the processes of etcd that may cast its vote. When the servers alone are no quorum, the keeper reads the view through each member, then asks that member for its start time, and counts the vote
only if most of the named processes have this view. It does so before and after the commit. Naming another process is a change of voters, and so needs most of the old ones or a majority of the servers. Three more changes go with it:

- A view counts the writes of its key, as etcd does, so one that is put back into a running etcd loses the vote too.
- Once half of a small group has gone on alone, the other half loses its votes. Otherwise a restart of etcd would stop it.
- `recover-etcd` names the present processes. It also drops a view in etcd whose generation the servers contradict, since a keeper may have committed that to the old copy.

**Cost.** If most members of etcd restart while half of such a group is out, the shard waits for a server or for `recover-etcd --force`. Each keeper reads the metrics from each member every 5 s. A commit that
needs etcd's vote reads them once or twice more, at about 10 ms each. Requests pay nothing.

**What was left** is in [`etcd-memory-snapshot-splits-a-small-group`](etcd-memory-snapshot-splits-a-small-group.md).

**The model.** `tests/keeper/failover/voters_model_test.cpp` runs the election's own code through every order of commits, announcements and restores. It finds the split when a new process is named at once, or
when former voters are left out. With the rules in place it found none in 17 million states: up to five commits and two restores on three servers, and three or four commits on four or five servers, with
and without racks. The test keeps smaller bounds. It takes etcd for one process, and leaves out servers that restart, and the operator's commands.

**Tests.** The bug's script, `VotersModel.*`, and the stories `AnOldCopyOfEtcdMeetsTheOtherHalfOfAGroupOf2m`, `EtcdIsRestoredBetweenTwoLooksOfAKeeper` and `AnOldViewIsPutBackIntoARunningEtcd`, each of which
catches a mutant. Random runs now give small groups old copies of etcd too.
