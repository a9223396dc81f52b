# `etcd-falls-silent-twice`

**It is open,** and no fix has been tried. An independent test of the fix of [keeper-drops-shards-as-etcd-hangs](bug-keeper-drops-shards-as-etcd-hangs.md) found it. Whether it is older than that fix is not known.

**How it shows.** etcd is back for a second between two outages. A later crash is then not failed over in one shard.

**Cause,** inferred from the logs. The keeper that regains etcd first takes the other's shard, and gives it back at once. The other's deposed worker waits a second before it claims again, and by then etcd has gone.

**Test.** The script, which is expected to fail. It depends on timing, and passed one run of six.
