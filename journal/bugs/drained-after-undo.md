# `drained-after-undo` and `removed-server-restarts`

**Found by** an earlier independent test. `drain` and `remove-server` both succeeded just after a `drain --undo`, and stopping those servers lost half the keys. A dead server that restarted just
after `remove-server` was given data, and later changes to the cluster took no effect.

**Cause.** A command stores an edit in etcd, and keepers act on it later. The commands took what the servers showed of an earlier edit for the result of their own.

**Fix.** An `Operator` remembers the serial of the spec that it wrote, and believes no status before every shard follows that one. A draining server holds data for as long as any shard lists it, and a
shard that has let go of it never uses it again. A keeper that finds a server gone from the spec keeps it, as draining, until it is empty (`spec_to_follow`), and `remove-server` waits for that.

**Cost.** `drain --undo` and `remove-server` wait for the keepers, for up to 30 s by default.

**Tests.** The stories `ADrainFollowsAnUndoThatTheKeeperHasNotActedOn` and `AKeeperMissesTheDrainBeforeARemoval`, rival operators in the simulator's `changes` profile, and the two scripts.
