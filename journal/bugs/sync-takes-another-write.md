# `sync-takes-another-write`

**Found by** reviews of the fixes for `waitaof-confirms-a-lost-write` and `sync-of-a-counter-confirms-nothing`.

## On a shared connection

**How it showed.** A loss undid an `INCRBY`, and a `WAITAOF` told of it. Another caller's equal `INCRBY` then passed for the repeat, and the next `WAITAOF` confirmed both. So did any `EXEC` under `WATCH` of the same key, even one that was aborted.

**Cause.** The gateway guessed whose write it was. One caller that repeats and two callers that do not can send the very same bytes.

**Fix.** A write that accumulates and has no `ONCE` id has no repeat, so its connection gets no more confirmations. The same command is refused there, because a program that repeats until it is confirmed would apply it without end. An `EXEC` under `WATCH` is repeated only by the same commands, and not if it is aborted.

**Cost.** After a loss, a program that has such a write in doubt must open a new connection.

**Test.** `GatewayOnCluster.TakesNoOtherCallersWriteForTheRepeatOfALostOne`. All three cases were seen to fail before the fix.

**What no gateway can mend.** A library may reconnect unseen, and send one caller's write and then another's `WAITAOF`. Those are the bytes of any new client, perhaps at another gateway, so refusing them would refuse every `WAITAOF` after a cluster's first loss. Redis has the same limit. A `WAITAOF` that is pipelined right behind its write is safe, since it is either sent again with that write or is the first command of the new connection.

## Of a name that is both a key and a counter

**How it showed.** One client added to a counter, and another synced its name, which also had a value. The sync ended OK while the addition was on no disk.

**Cause.** Nothing in the name's shard said that there was a counter.

**Fix.** Before a change of an archived counter is answered, its client raises `guarded` on every copy of the name's shard. That shard's syncs then wait for a line, which covers all shards. A keeper reads the flag in every pass until it is raised, and not only in those with changes.

Reading all 256 parts in each sync, or waiting for all shards, would have stopped every game's syncs while any group is out.

**Cost.** Such a shard's syncs take as long as after a transaction, and wait while another shard is out. A client's first addition in each epoch of that shard takes one more round trip, and ends as unknown if the shard is out. An idle pass has one more READ.

**Test.** The story `ACounterThatHasAKeysNameIsSynced`, which was seen to fail before the fix, with the mutant `counters_go_unannounced`.
