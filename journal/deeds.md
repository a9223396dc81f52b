# A put without a claim

**Problem.** A tick of the main job took nine messages in four rounds. [Seven in three](seven-messages.md) need a put that logs in the second round. So the first round must give it a number that no other record has, and prove that the slot holds its key.

## The design

Whoever publishes a version has always held the number after it. It may now leave that number on the home, as a **deed**: 48 bits beside the slot that hash the key and the version. A deed so proves the key too.
To take one needs an atomic step at an address that is known before the slot is. That is a **latch**, a word that the key's first bucket picks.

| round | to | verbs |
|---|---|---|
| 1 | the home | CAS the latch from free. READ the slots, their deeds and the epoch. |
| 2 | the standbys | WRITE the record, with the slot's version plus 1. READ the epoch. |
| 3 | the home | WRITE the record. WRITE the new version's deed over the old one. CAS the slot. CAS the latch back. |

The release cannot wait for the publish's answer, or it would cost a message. It need not, because the deed is gone whether or not the publish succeeds.

**No two records share a number, as before.** So the slot, the record, the replay, folding's choice of records, the archive and transactions are unchanged. Each rule below has a variant in `tests/model/deed_test.cpp` that fails without it.

| rule | without it |
|---|---|
| A deed names its key and its version. | A put replaces another key, or takes a number that is held. |
| It is used only under the latch, on an unclaimed slot with a plain record. | Two records share a number, or request ids or a guard are dropped. |
| It is overwritten before the release, if a record was sent. | An abandoned record shares its number. |
| A publisher keeps the number or leaves it, never both. | The same. |
| An update writes its deed, or none, once and ahead of its publish. | A failed publish leaves the deed of a number that a later epoch gives out again. That deed could then be used twice. |
| An insert writes its deed only once it is published. | Its number may go to another key with that fingerprint, for which the deed would be false. |
| A keeper that frees a latch first cuts its holder, and erases the deeds of that key's buckets. | The holder's record shares its number. |
| Keepers write deeds only to standbys and to the new parts of a rehash. | Those serve only after a replay or a rehash has ended every older record and held number. The home's would not. |

Every deed that is ever written is thus true for ever: if the slot is full at that version, it holds that key. A deed that is missing, stale, torn or damaged only sends one put the old way, and that put leaves a new one.
Clients write deeds while their chunk is open, so they are cut before the memory is reused.

One rule for writes in doubt had to change. A record that replaced version `v + 1` used to prove that the holder of that number was applied. A keeper's deed can give the number out again after a replay, so the write now first makes sure that no replay has missed its record.

A put of an absent key takes another key's slot if the fingerprint and the deed both match by chance. That is 19 × 2^-63 for each insert, or once in 40,000 years at 400,000 inserts a second. A remembered slot rests on as many bits.

## Why the claim stays

A deed is lost by every write that is not a plain put in a batch, and a latch can be taken, by another key too. Something must then give a higher number with no help, and that is the claim. A conditional write gains nothing either, since it must read
the record in round 2. What a deed does replace is the held number: there are still two sources of numbers, and one `Commit`.

A client that has written a key three times in a row keeps the number, and so do lone puts. They then take two rounds, as before.

## What it is worth

An unsafe patch came first, which skipped the claim and the check of the key. Four clusters ran at once on eight cores, with 20 clients each and no link-time optimisation. Figures are µs of the clients and servers for a tick.

| | runs |
|---|---|
| The claim | 1,163, 1,172, 1,514 |
| No claim, with data on the standby | 1,086, 1,130, 1,405 |
| That, and the home's records are read with the publish | 1,041, 1,085, 1,401 |
| That, with the extra verbs of a safe put | 1,062, 1,098, 1,365 |

So the bound was about 7% of all processes, where the flat prototype had gained 14%. The real thing then ran beside the commit before it, or in turn with it for the third row. Figures are µs of all processes for 242 operations, unencrypted and on loopback.

| load | before | with deeds | messages |
|---|---|---|---|
| The main job, on servers of 512 MiB | 1,294, 1,319, 1,335 | 1,220, 1,253, 1,291 | 12.1 and 10.4 |
| Ticks of 970 on 40 servers, with four homes a group | 1,900, 1,541, 1,490 | 1,671, 1,402, 1,328 | 84 and 65 in a tick |
| 200 clients, which fill eight cores | 1,392, 1,332, 1,154 | 1,148, 1,248, 1,118 | 12.4 and 10.9 |

With 32 clients, deeds alone with the late reads of the home gained 1.1 to 2.8%. Data on the standby made that 2.8 to 4.5%. Without the late reads it was between a loss of 2.6% and a gain of 2.9%.
Data on the standby broke five stories of narrow codes, which expect data on the other servers. It would also put half of their reads on the standby's link, so it needs a `k` of 6.

On an otherwise idle machine of 32 cores, 700 clients did 3.37, 3.34 and 3.36 million operations a second, in turn with 2.75, 2.62 and 3.18. The host took far more time from the first two old runs than from the others, so only the third is a fair match.

**The price.** A key takes 16 more bytes in a large index, and up to 20 in one of under four million slots. The median get of a tick is a fifth slower on eight cores, since about half of them read the home. On 32 cores their p99 rose from 2.2 to 2.5 ms to 2.8 to 2.9, against Valkey's 1.5 to 2.0.
A tick that has a conditional write sends one more message, if the standby holds data. Keys that a replay publishes have no deed until their next put.

## What failed

Four later pairs on an idle machine, in [the benchmarks](figures-before-0.5.md#cpu-time), show no gain for the main job: 1.36 times Valkey, against 1.39. Its messages fell by a sixth, and its median get rose from 0.97 to 1.22 ms.
Those builds also differ by transactions, splits, paced folds and logs that grow, so these may have used up what deeds gain. That has not been taken apart.

On those 32 cores the main job did 200,000, 179,000 and 175,000 operations per CPU-second, in turn with 175,000, 169,000 and 189,000. The first run took 7.7 messages a tick, and the other two took 10.
Short runs in a row showed 7.4 until the logs grew, and then 12 for ten seconds. That pause cuts writers that hold latches, among them those of the hottest keys. Every put of such a key then waited for the holder three times, until the latch was 10 s old.
A put now waits only for a latch of the last 200 ms, and one of an ended epoch is freed at once. Three later runs took 9.7, 8.0 and 8.0 messages, against 9.2 before deeds, and did 179,000, 179,000 and 198,000. That was 1.50, 1.35 and 1.47 times Valkey, against 1.43, 1.37 and 1.27.
The first of them is not explained. A keeper frees only one latch for each poll, which may be too slow.

A latch first named its key's position. A split doubles positions, so the keeper would have erased the wrong deeds. Reading found that before the two were merged. The keeper now tries every table of the part.

The model has one slot, two writers, three records and up to two faults. It takes a failover, a rehash and the freeing of a latch as one step each, and has no writes in doubt. Four records ran out of memory.

## What is left of a tick

This is one profile of the main job with deeds, on eight cores and with no link-time optimisation.

| part | µs | the flat prototype's |
|---|---|---|
| The clients' kernel, of which epoll is about 20 | 301 | 275 |
| The library | 219 | 104, with the next row |
| Checksums, copies and clocks in the clients, partly for the generator | 52 | |
| The generator and its checks | 53 | |
| The servers' kernel | 262 | |
| The servers' own code and copies | 123 | |
| Keepers | 92 | |
| etcd | 19 | |

Twice Valkey is about 850 µs. The kernel, the generator, the keepers and etcd take 727 of those. **So the target is missed, and a library as cheap as the prototype would still miss it.**
The library's profile is flat. Its largest function has 11 µs, and the samples of the largest few lie on first stores and on prefetches. Nothing was built for that.

## Other designs

None of these was built.

| design | why not |
|---|---|
| A tie beside the version, from the writer's chunk | It changes the slot, every comparison of versions and the replay. Losers have logged already, which is 40% more log at the peak. |
| A latch alone, released behind the publish | If the publish fails because a keeper has moved the record, the next holder gets the same number. |
| The claim is a CAS on the standby, beside the append | It is the fewest verbs. But it needs 16 bytes a slot, the replay must consult it, and two standbys can disagree. |
| The replay checks keys in the stripes | A failover would wait for degraded reads, or for a paused server. |
| A tag with no number | It saves one message and no round, for the same memory. |
