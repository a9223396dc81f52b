# Inserts in batches

**Problem.** Five billion keys should load in 20 minutes on about a hundred cores, whose links carry 2 to 4 Gbit/s. A profile of a load of small keys gave the client 9.7 µs for each, the servers 2 and the keepers 1.
Each insert left [its batch](batches.md) after the first round, as a `Write` with a `Search`, which are 1.6 KB to allocate and fetch. It tested 24 slots three times over, which was a fifth of the time. And it received 1,090 bytes for a record of 56.

**The decision.** The second round of an insert is all that its safety needs: a claim, and behind it the key's three buckets and their anchors. The first round only chooses the slot.

- A batch's puts that find no sign of their key go on as a batch of their own, which claims for all and then reads for all (`src/client/batch/inserts.cpp`). They share the `Commit`.
- `Buckets::admit_insert` is the one test of the usual case, in one pass, and a lone `Write` uses it too. If it fails, the put becomes a `Write` with the same bytes, and that reads records or backs off.
- After eight inserts in a row on a shard, a client expects its next unknown key to be new too. It then takes no latch, and reads neither deeds nor the overflow bucket in the first round. A wrong guess costs that put a row and a claim, and ends the guessing.

| for a key of 16 bytes with a value of 16 | client, µs | bytes sent | received |
|---|---|---|---|
| Rows | 9.7 | 515 | 1,090 |
| Batches | 5.7, 5.6 | 381 | 785 |

Those are 1.5 million keys each, in turn, into one cluster of 75 million, on four cores of a busy Intel Xeon and without link-time optimisation. The bytes are the gain of the third point. The first two were not timed apart.
A quarter of what is left is the test of the 24 slots.

| not built | why |
|---|---|
| Reading one bucket to choose the slot | It saves 128 bytes, but the emptier of two is what lets an index be 83% full. |
| Claiming blindly, with no first round | A claim is a CAS, and each empty slot has a random version. |
| Puts with `IF_ABSENT` | Their refusal needs the record. They stay rows, and so do a restore's. |

## Where it meets the rest

Stories are in `tests/sim/client/insert_stories.cpp`. Of 150 seeds of the profile `inserts`, 84 inserted a key in a batch and 31 handed a claimed one over. Everything from the log step on is as for [any batched put](batches.md#where-it-meets-the-rest).

| it meets | enforced in | tested by |
|---|---|---|
| A failover | `Row::await_home` behind the claims, then `may_log` | `TheHomeDiesBeforeABatchsClaim`, `ALoadStaysInItsBatches`, seeds |
| Its client's death or pause | The claim is any insert's, which a `Write` buries. A batch claims only unclaimed slots. | Seeds |
| A caller that gave up | `KeyWrites::lost_a_request`. `choose_way` refuses a key with an abandoned record. | `ABatchedInsertExpiresBehindItsClaim` |
| A request id | `BatchedPut::suits` refuses it. A key that has only ids left fills a slot, and so is a rival. | Seeds |
| Other requests on the key | The engine's table of `KeyWrites` | Seeds |
| An intent, an expired value, or another insert of the key | `Buckets::admit_insert` allows no slot with the key's fingerprint. | `ABatchInsertsAKeyThatHasComeSince` |
| A delete and a new life | `Number::claim` compares the whole slot. | `ABatchClaimsASlotThatAnotherKeyHasTaken` |
| Folding, a rehash, a split, a drain | The epoch, and `take_insert_turn` for the pace | Seeds, of which 23 slowed an insert |
| The archive and syncs | The frames and `Engine::finish` are the same. | Seeds |
| A restore, a loss, damage | `admit_insert` allows no slot that is lost or lacks its anchor. `plan_insert` asks `Party::doubts_absence`. | `APutMeetsAGarbledSlot`, through a `Write`, and seeds |
| A full cluster, overload | `may_log` before the claim and after it. Room in the log is promised first. | Seeds |
| No keeper, or no etcd | With no route or no room, a row waits. | Seeds |
| Programs of 0.4.0 | It sends the same verbs and formats. | |
| Slow pollers, the I/O thread, bindings | They share the engine. A late put goes to a row. | Seeds |
| Encryption and rights | It lies above the one and below the other. | It cannot apply. |
| Ten times the size | A batch has at most 256 keys. | A load of 125 million |
