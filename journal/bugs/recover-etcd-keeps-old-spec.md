# `recover-etcd-keeps-old-spec`

**Found by** an independent test of the commands.

**How it showed.** etcd was restored from a copy made before a group was added, and a routine `scrub` ran before `recover-etcd`. The recovery kept the spec without that group, and status called its shards unreadable.

**Cause.** The edit gave the old spec the serial of the true one, and the recovery prefers etcd's spec unless it is older.

**What hid it.** Keepers had since learnt to keep a removed server until it is empty. So status still listed all the servers and the script passed, while the spec had lost the group. The script now counts
only servers that are not draining.

**Fix.** No command edits an etcd that is marked as having lost data, or whose spec is older than one that the servers show. The mark alone is not enough, since it takes a running keeper. At equal
serials the recovery takes the servers' spec.

**Cost.** Each edit first reads the views from the file's servers, and waits a second if one is silent.

**Tests.** The story `ACommandMeetsAnOldCopyOfEtcd`, and `tests/repros/recover-etcd-keeps-old-spec.py`.
