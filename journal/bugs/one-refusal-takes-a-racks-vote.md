# `one-refusal-takes-a-racks-vote`

**Found by** the simulator, in about one run of 700 with racks.

**How it showed.** In a group of exactly `2m+1` racks, a firewall refused one keeper at one server just as `m` other racks died. The shard then stopped for good, although another keeper reached all that were left.

**Cause.** The first keeper counted the refusing server's rack as lost. With so few racks left it gave each server a vote, and most of those were in the racks whose death it had yet to notice.

**Fix.** Votes stay with racks while another keeper reaches a server that this one has as down. After a real crash the other keepers agree within moments, which can cost one more commit after the failover.

**What no choice of voters can do.** Two cases lose more than `m` racks before the group is whole again, and status says so beforehand.

- At `m` = 1 on racks `aaa`, `b` and `c`, let `c` be out. Either `aaa` goes on when `b` dies, or `b` and a returning `c` go on when `aaa` dies. Those two sets share no server, so only one can be a quorum. The first is kept, since
  `c` may never return.
- At 2+2 on racks `aaa`, `b`, `c`, `d` and `e`, let `e` be out, and `b` and `c` die together. Four of seven servers are up, and the shard waits. If they were a quorum, `b`, `c` and `e` could not be, and those are all that two
  lost racks leave. When `b` and `c` die one after the other, the shard goes on.

etcd's vote would settle both, but would expose these groups to [a snapshot of its memory](etcd-old-copy-splits-a-small-group.md). A wait is the lesser harm.

**Test.** `Election.AServerThatAnotherKeeperReachesCountsAmongTheRacksThatAreLeft`.
