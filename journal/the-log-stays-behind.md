# A failover leaves the log behind

**Problem.** On 40 separate servers a crash paused one shard for 7.7 s at 8+1 and for 11.6 s at 8+2, and [nine tenths of that](where-the-time-goes.md) was the log's transfer. The targets, on links of 250 Mbit/s, were 100 ms for a lost standby and 300 ms for a lost home.

## Was it a regression?

An older build had paused for 3.0 s on other machines. The transfer's code is the same in both, so only the logs or the machines differed. This much is from reading:

- A transfer moved whole chunks, used or not, and read each cut one again from every other standby. The newer build lets slow writers keep a chunk three times as long, and polls the tables a quarter as often, so more was waiting.
- It had 3 MiB under way, and a batch took two round trips at 8+1 and three at 8+2. The two pauses are in that same ratio. At 60 ms it would move 25 MiB/s, however fast the links.

Neither could be confirmed, since those machines are gone.

## The options

| option | verdict |
|---|---|
| Give the new standby nothing, and wait for folding | A prototype paused for 52 ms. But a dropped server may only be paused, and today it and the new standby together survive the home's crash. That would have ended. Some chunks also cannot be folded. |
| Merge a revived copy's whole log with the new one | An old home has records whose numbers a replay has freed. The model brings such a write back. |
| Leave every closed chunk behind | A replay publishes records that never reached the old home. The model loses one that was read. |
| **Hollow entries, only for chunks that the dropped copy is known to have** | Chosen. The new standby's log is then what it was before, with some of its bytes kept elsewhere. The view needs no field. |
| Let writers mark the chunks that reached the home | It would also serve a new keeper. But a fold may free a chunk on the home alone, with a record that was never published, so frees would have to wait for each other. |
| Seal while the new copy's room is taken | It would save two round trips, in which writers now close their own chunks and so are not cut. |

`tests/model/hollow_test.cpp` came first. It has 350,000 states with two writers, and an earlier form passed with three in 23 million. It has one standby and one failover, so interruptions, damage and an `m` of 2 rest on the stories and seeds.

## What it gains

The runs are `benchmarks/busy_links.py --keys 300000 --warmup 8 --before 4 --after 16`, on four cores of a machine with a load of 30 to 120. They alternate with `4c572dc7`. The new build also has other work of the same day, and the last two rows are of `30bb4b9b`. The first version, at a load of 100 to 160, paused for 187 and 293 ms, and for 424 and 623.

| flags | lost standby before, ms | now | lost home before, ms | now |
|---|---|---|---|---|
| `--rate 140000` | 457, 410, 422 | 61, 76, **118** | 875, 602, 408 | **415**, 204, **333** |
| The same with `--fold-age-ms 8000` | 1,173 | 139 | 935 | 456 |
| `--rate 40000 --queue-ms 60` | 1,089 | 369 | 3,715 | 1,154 |
| 8+2, 200 clients, a log of 30 MiB, 60 ms | | | 4,977 | 3,238 |

**So the standby's target was met in two runs of three, and the home's in one.** A standby's transfer now takes 15 to 32 ms whatever the log, and the rest is two commits. A home's takes 93 to 261 ms, for 0.6 to 2.3 MiB of new chunks, the other headers and the segment table.
What counts as new is set by the last poll, which may be 800 ms old. In the last two rows the round trips bind: about 12 for a standby and 18 for a home, and more on a cold connection. The process that made their delay was itself short of CPU time, and the 369 ms seem to have had only half of that delay.
At twice the last row's rate, two runs paused for 6.7 and 4.5 s. Requests then failed, and in the run that was traced the keepers had lost all their servers behind that process. The old build was not run there.

With 75 MB of large values in the log and links of 100 Mbit/s, `busy-keeper-yields-in-a-failover` serves again after 0.2 s, against 7.7.

`benchmarks/index_growth.py --keys 20000000 -- --memory 4GiB` ran once. Its longest waits were 189 ms at the home's death and 94 in a move. That is an eighth of the size of `full-size-shard-waits`, which stays open.

| change | its own gain |
|---|---|
| Hollow chunks | All of the lost standby's. |
| Reading only headers | With them, all of that script's. Records of under 300 bytes have no list of sizes, and are still read in full. |
| Batches of 128 KiB in place of 512 | A home's transfer at 60 ms took 207 ms against 1,084, but in one run each, and with a third of the bytes. |
| Only used bytes, more lanes, and the tables beside the log | They were not timed alone. They are all that level 4 gets. |

## What still grows with the log

- **A keeper that dies with the home.** Its successor has seen no poll, and copies all used bytes. The script takes 8.1 s with `--with-keeper`. The cure is to keep what a poll has seen on the standby, and to take it back before the home's chunk is freed.
- A second failover before the standby is complete, one after a lapse, a planned change of the home, and any at level 4.
- A replay's headers and slots, at about a tenth of the bytes.

Three stories are expected to fail for this. With 400 KB in the log, the pause moved 0.85 MB in `ALongLogStaysAsTheKeeperDiesWithTheHome`, 1.7 in `ALongLogStaysInASecondFailover` and 0.87 in `ALongLogStaysAsTheHomeIsDrained`. Their limit is 80 KB.

**Costs.** A bit that has flipped in a value of the heir's log is now repaired after the pause, and a get waits for that. Batches read no standby's log while one is incomplete. An empty cut chunk is known by its first header alone, so damage there can hide a frame that was never acknowledged.

## What went wrong

- **A second try planned again.** A keeper that had lost touch no longer knew what the old home had, and so left nothing behind, but it still skipped the chunks that the first try had. The standby got entries with no bytes. One seed in about 1,500 showed it, and a try now keeps its plan.
- **A damaged hollow entry was repaired as a filled one,** from the home's. I had seen that and thought that it needed a second crash. An independent test showed that one is enough. Such an entry is now "perhaps hollow".
  That left one case: if the home then crashed and the retired copy woke, the shard stopped with an unreadable log, although that copy had the chunk. A revival cannot tell whose bytes count, and a mark for each hollow chunk would lengthen every pause. So the poll that finds such an entry now fills its chunk from the home at once (`ADamagedHollowEntryMeetsARevival`). A crash before that poll has ended still stops the shard, as one before any repair of the last log does.
- Every later failover first filled the hollow chunks, and then gave them again. On a starved machine that took 5.7 s of a pause. Only a revival fills them now.
- Clients first had a rule to wait for damage in a hollow chunk. They already wait 3 s for any damage.

## Where it meets other features

| it meets | the rule, and its test |
|---|---|
| A failover, at each step | `Failover::goes_on` keeps the plan, and `fill_hollow_standbys` precedes a revival. `AFailoverIsInterruptedInItsReplay`, `TheKeeperLosesTouchInATransfer`, `TheHomeFollowsAStandby`, `APaused…FillsTheHollowChunks`. |
| A client's death, an unknown outcome, its other requests, intents, a delete | A replay finds the same slots as before, and `may_stay_behind` keeps a later one from contradicting it. `AReplayPublishesWhat…`, `ASecondTryHasAnotherSource`, and the seeds. |
| Request ids | `skim_chunks` reads such records whole. `AReplaySkimsLongKeysAndRequestIds`. |
| Expiry, the archive | The horizon and the pass record are still carried in the pause, and passes read the home. Their stories are unchanged. |
| Folding and cleaning | Filling holds `LogFolder::freeing`, and `held_by` passes hollow chunks by. `ADamagedChunkIsFoldedWhileItIsHollow`, `APausedStandbyHasFoldedAHollowChunk`. |
| A rehash, a split, a drain, a backup | Each waits for complete copies, and `Checkpointer` completes none that is hollow. `ALongLogStays…`. |
| An accepted loss, a restore | Status counts an incomplete standby as before. A loss's replay gives it the whole log. The profile `losses`. |
| A full cluster, overload | Filling takes no room, and needs no fold. |
| No keeper, no etcd | The entries are on the standby, so any keeper goes on. Clients read the home: `ABatchPassesAHollowChunkBy`, `ABitFlipsInAValueThatTheReplaySkips`. |
| Programs of 0.4.0 | `Failover::shortcuts` asks for level 5. `AShardAtLevel4FailsOver`. |
| Bindings, encryption and rights | Nothing changes above the engine or on the wire. |
| Ten times the size | At most 96 lanes have about 1 MiB each, or one large chunk. See above for what still grows. |

## A review of the log's growth at level 4

`Failover::grow_logs` changes the epoch and seals nothing. A second reading followed every use of an epoch in writes, the archive and rehashes, and found no fault. Whatever takes an old record for dead goes by `replayed_epoch`, the index's epoch or an ending's cuts, and growth sets none of those.
A late publish cannot follow a newer epoch's on the same key, since that one has claimed over it. An interrupted growth ends in an ordinary failover, which seals.
