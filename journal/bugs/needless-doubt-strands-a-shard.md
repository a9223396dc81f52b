# needless-doubt-strands-a-shard

**Found by.** The simulator, with seed 63 of the profile `stale`. The fixes for `restarted-half-meets-an-old-etcd` and
`etcd-memory-snapshot-splits-a-small-group` caused it.

**How it showed.** Half of a small group was lost while the keeper's own clock raced. In the middle of the failover it marked the view as unproven,
although etcd had never restarted, and the shard waited for good.

**Cause.** It asked for proof on behalf of the former voters, although a quorum of them had already heard of this view. And it took one reading of a
clock that seemed behind for etcd's last word.

**Fix.** Once a true quorum of the former voters has heard of a view, no rival of it can reach one, so only the present voters need proof. A named
process that has the view and only seems behind gets the 10 s that a silent one gets.

**Cost.** None.

**Test.** `Seeds.Pass/stale_1`, while that seed draws this run.
