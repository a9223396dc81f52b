# `keeper-goes-back-with-its-shard`

One part of this is **open**: a keeper that cannot reach etcd, with servers on virtual machines that report no restores. [A server whose hypervisor reports the restore ends itself](../restores-are-reported.md).

**Found by** a review of the limits in the promises.

**How it showed.** A keeper is restored from a snapshot together with all of a shard's copies. It stamped them until it had read etcd, and gets gave old values meanwhile.

**Cause.** It read the record on a schedule of its own, up to 2 s apart, so its next stamp usually came first.

**Fix.** Each turn of stamps waits for a reading of the record that began in that turn, for at most 300 ms (`Attendant::await_record`). The record is written beside the readings, so a slow disk holds up no stamp.

**Cost.** While etcd is silent, every stamp comes 300 ms later. They are as frequent as before.

## What is left

If etcd does not answer within that time, the keeper stamps. Take a second run, in which nothing is restored and etcd fails at the instant of the snapshot. The keeper and all the servers that it reaches hold the same bytes in both, and get the same messages.
So it does the same in both. To stop in the first is to stop all writes in each outage of etcd, against the promise that every request goes on.

A snapshot that falls between etcd's answer and the stamp, which are two round trips apart, also lets that one stamp through. Every check has such a time behind it.

**Tests.** The story `AllServersGoBackWithAKeeperThatReachesEtcd` was seen to fail before the fix, and catches the mutant `stamp_before_the_record`. `AllServersGoBackWithTheirKeeper` has no etcd and no report, and is expected to fail. `AllServersAreToldThatTheyWentBackWithTheirKeeper` passes.
