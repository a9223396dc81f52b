# `old-etcd-hides-a-loss-from-sync`

**Found by** an independent test of the archive.

**How it showed.** After a second power cut, etcd came back as a copy from before the first. A client that had lived through the second confirmed 10 of 10 payments that were gone.

**Cause.** Losses were numbered by a count in etcd, so both had the number 1.

**Fix.** A loss's number has the time of its acceptance above the count. The count stays in the lowest bits, by which a scan's cursor tells that it must start again. A client takes any change of a shard's number for a loss, also a fall, so a wrong clock hides none.

Marks had the same fault: every client began with 1, so a mark from a process before a loss passed in one after it. They now start from the losses' numbers.

**Cost.** A few bytes in each view. Stored numbers stay valid.

**Tests.** The story `ASyncMeetsALossThatAnOldEtcdHasForgotten`, with its mutant, and the script.
