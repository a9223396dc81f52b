# `commit-after-a-key-was-emptied`

**Found by** the model `tests/model/guard_test.cpp`, and later shown on real processes.

**How it showed.** A game stopped between its intents and its commit. One of the keys was lost and given up. The game went on, and its trade was applied without that key.

**Cause.** The commit asked only whether the anchor's ticket holds.

**What failed.** A first fix refused the commit if the anchor's view had a later loss. It did not stop a client that stands still in the middle of that write, nor one whose anchor's keeper lacks etcd.

**Fix.** It has three parts, and changes no format.

1. A commit is refused if the cluster's count of losses, in its anchor's view, has changed since its attempt began. The transaction starts again.
2. Every shard ends its epoch, and replays its log, as it takes up a higher count. That decides each commit which was under way.
3. `accept-loss` first raises the count with no shard listed, and gives nothing up until the shards that serve have acted on that.

**Cost.** `accept-loss` pauses every shard twice, for a little over one lease each time. It fails, with nothing given up, while a shard serves under a keeper that lacks etcd.

**What is left.** The command does not wait for a shard that takes no writes, so that one group's outage does not block another's recovery. That shard replays when it next has a keeper with etcd.
Until then, a publish that was already on its way to it can still land. Clients and keepers of 0.4.0 have none of these rules.

**Tests.** The stories `AnIntentIsGivenUpBeforeTheCommit` and `AnIntentIsGivenUpAtAnyStepOfTheCommit`. Both were seen to fail before the fix. They and `TheAnchorsKeeperHearsOfALossLast` catch a mutant of each part. The model no longer allows such a commit.
