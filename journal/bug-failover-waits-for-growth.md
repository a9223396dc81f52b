# One failover's pause grows with the index

**Open.** A review found it. `bug-keepers-jobs.md` has the part that is fixed, in which a failover waited for a rehash.

**How it shows.** A home is paused, its heir crashes before its index has been copied, and the old home wakes. With 6 million keys the shard then waited for 385 ms on a busy machine, which would be about 10 s
for a 32nd of 5 billion. `tests/repros/failover-waits-for-growth.py` shows it.

**Cause.** The only log is on the new standby, and the only index on the old home. The keeper copies that index to the log's server before the shard serves.

**Rejected.** The log could go to the old home instead, which is quick. But that index still has the salt with which stale clients used it. A late release of a claim could then succeed there, and let two writers have one
number. Changing the salt rewrites every slot, as the copy does.
