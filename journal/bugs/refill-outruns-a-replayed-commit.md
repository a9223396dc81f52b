# `refill-outruns-a-replayed-commit`

**Found by** reading, and then shown in the simulator.

**How it showed.** One shard lost an intent with its index. The anchor's shard had stopped with the commit in its log, and replayed it on its return. A refill began at once, read files that lacked the commit, and left the unsynced trade in part without naming it.

**Cause.** A refill waited for the replay, and then trusted any listed stream. Such a stream may be a second behind.

**Fix.** A view that takes up a loss lists `kReplayUnsent` beside its streams, and a restore waits while it stands. The keeper takes it off once each listed stream has synced a pass of the new epoch, or has left the list. A stream is listed anew only after such a pass.

| other option | why not |
|---|---|
| Wait for the word `saved`. | With transactions it needs a line, and none is drawn while a shard awaits its refill. |
| Take the streams off the list at a loss, until they have that pass. | A new keeper could not go on with them, and a new stream needs a line too. |
| Demand a witness of every shard. | An earlier keeper lists none, so the restore would wait in vain. |
| Wait a second. | A keeper that stalls outlasts any timer. |

The entry is a witness of no stream, so earlier programs pass over it. Under an earlier keeper the gap remains.

**Cost.** Each archived shard commits one more view for each step of `accept-loss`, and a restore may begin up to a second later.

**Tests.** The story `ARefillWouldComeBeforeAReplayedCommitIsArchived`. With the mutant `refill_before_a_replays_pass`, the trade is torn unnoticed in 40 seeds of 40.
