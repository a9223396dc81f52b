# `young-keeper-exits-on-an-old-etcd`

0.3.0 has it too.

**Found by** tracing [a failure of `old-etcd-from-before-create`](../scripts-on-a-starved-machine.md), which it did not cause.

**How it showed.** etcd failed just after the keepers had met their cluster, and came back as a copy from before `create`. Both keepers exited, blaming their configuration file.

**Cause.** The check for a file that mixes two clusters read etcd by itself, every 2 s until it had an answer. So it could judge the dead cluster's spec, which the keeper had rightly ignored.

**Fix.** It judges the spec that the keeper follows. The first spec is still checked before it is followed.

**Cost.** If that first check cannot tell, the second comes up to 2 s later than it did.

**Test.** The script, which failed in three runs of three before the fix.
