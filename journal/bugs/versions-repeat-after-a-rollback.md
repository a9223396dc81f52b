# `versions-repeat-after-a-rollback`

**Found by** the simulator, with seed 94046452 at `1b1f6bc5`. It has not been tried on real processes.

**How it showed.** Two acknowledged puts of one key got the same version, at 8.66 s and at 15.19 s.

All six servers had gone back to snapshots while both keepers were dead, and the next keeper served from them.

**A wrong guess.** It was first taken for a limit that the promises name: that some keeper or etcd must know of a later time than the snapshot. But the simulator rolls back only when etcd does.

**Cause.** Keepers wrote etcd's record of progress with a plain put. The home's count there was 15, and fell to 6 while every keeper was dead, when a delayed put arrived. In 150 seeds the record fell four times.

**The same mistake elsewhere.** A keeper also dropped from the record each address that its own spec lacked. So one with an old spec erased the count of a server that had just been added.

**Fix.** A commit replaces only the record that it has merged. An address leaves the record only in a commit that also expects a spec which lacks it. [The record of progress](../record-of-progress.md) has the options, and the other puts that were examined.

**Tests.** The simulated etcd fails any run in which a commit lowers a count. `ACommitOfTheRecordArrivesLate` catches the mutant `record_is_overwritten`, and `AKeeperWithAnOldSpecWritesTheRecord` catches `record_drops_new_servers`, each in 100 of 100 seeds.
