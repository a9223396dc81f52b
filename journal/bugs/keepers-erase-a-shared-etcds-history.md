# `keepers-erase-a-shared-etcds-history`

**Found by** an independent test of the operator's tools.

**How it showed.** Ten minutes after a keeper started, another program could no longer read an earlier revision of its own key.

**Cause.** Keepers compacted etcd so that their record of progress could not fill it, and etcd compacts all keys or none.

**Fix.** A keeper first counts the keys outside its prefix, and compacts only if it sees that there are none.

**Cost.** An etcd that is shared, or whose login reads only the prefix, needs its own automatic compaction, which the manual's set-up has always had. Without it etcd reaches its quota within months. A neighbour that has deleted all of its keys is not seen.

**Not done.** Never compacting would have deleted more code, but would let Debian's default etcd fill up.

**Tests.** `Etcd.LeavesTheHistoryOfASharedEtcdAlone`, which failed before the fix, and the script. `EtcdAccessTest.LogsInAndAgainWhenItsTokenIsRevoked` required a narrow login to compact, and now requires that it does not.
