# The promises, checked against a record

No independent test had recorded collections, channels, watches, blocking pops, pipelines, or `MULTI` and scripts on several keys. This one did, with a recorder and a checker that share no code with the project's, and are not in this repository.
**It found no loss and no wrong answer.** One promise of service is broken, as [told below](#what-it-found).

## The method

Six clients used the Python library and three gateways, with every node in a network namespace of its own. Each logged a request before sending it, and then its answer.

A search for an order over whole collections would grow with every unknown write. So each write of a family of ten keys also pushes its id on a list. The last read of that list gives the exact order, and the fate of each unknown write.
The checker replays that order on a model of Redis's commands, compares every reply, and gives each request an instant between its start and its answer. Backups and the state after a power cut must equal the model at some point of the order.
Bare commands on single fields have no such list, and get a search for each field. Pages had 64 to 1,024 bytes, to force merges, and the default size in one run. An earlier independent recorder covered strings, leases and counters.

## The promises and the counts

These are from one run of 396 s on `feb132dc`, with 124,083 requests of the new load and 605,590 on strings. It had 54 faults of memory servers, 22 of keepers, 11 of etcd, 8 of gateways, 5 of archivers and 339 of clients, 3 splits and 8 power cuts.
Faults were kills, pauses, restarts, and cut, lossy or slow links. A power cut also dropped what the archivers had not synced. "Scene" marks a set scene with no record.

| | promise | checked |
|---|---|---|
| 1 | An acknowledged write survives `m` servers, and any clients and keepers. | 19,240 writes |
| 2 | Keys are linearizable, and transactions strictly serializable. | 46,795 requests in one order, and those on strings |
| 3 | An unknown write is whole or absent, and never passes its client's next answer. | 312 applied, 490 absent |
| 4 | A request id applies once, and returns with its key after a power cut. | 524 repeats under load, 2,129 afterwards |
| 5 | A refused write is never seen. | 1,637 writes |
| 6 | The library's transactions and snapshots have one instant. | 6,763 requests |
| 7 | A lease has one holder, and its tokens rise. | 322 holders |
| 8 | A counter has each addition once. | 1,151 additions |
| 9 | Service resumes within 10 s. | The longest time with no write to a family was 4.5 s. |
| 10 | Nothing expired returns, and scans miss no key. | 16,607 expiries, 41 scans |
| 11 | Small collections are linearizable, with Redis's replies. | 24,342 requests |
| 12 | So are paged ones, with exact ranks. | 32,768 requests |
| 13 | A command past a limit changes nothing. | Scene: 4 commands |
| 14 | Beyond `m` losses no key answers "absent" or old. | Scene: 24 paged collections |
| 15 | `MULTI` has one instant, and obeys `WATCH`. | 5,264, of which 332 were watched |
| 16 | A script has one instant, and applies nothing if it raises an error. | 2,568, and 88 that raised |
| 17 | Pipelined commands keep their order. | 16,826 pairs |
| 18 | A watch never goes back or misses the latest value. | 6,376 answers |
| 19 | Subscribers are counted. | Scene: 4 counts, with no fault |
| 20 | Each message arrives once, and a refused one never. | 44,917 deliveries of 18,441 acknowledged and 386 unknown publishes |
| 21 | A channel has one order for all subscribers. | 27,863 pairs |
| 22 | A message is not heard before the writes ahead of it can be read. | 2,021 in a `MULTI` or script, 10,061 writes in pipelines |
| 23 | An abandoned write does not pass a later one through the same gateway. | 55 writes |
| 24 | Each element goes to one pop, in order. | 5,532 blocking pops. Sixteen elements went to unknown pops, as the manual allows. |
| 25 | `BLMOVE` loses no job. | 720 jobs |
| 26 | A synced write outlasts a power cut. | 5,487 writes |
| 27 | A power cut tears no transaction or collection. | 30 families. Of the unsynced writes 222 went, all from the end of their order. |
| 28 | A backup has one instant. | 1 under faults. Scene: 24 paged collections restored over their successors |
| 29 | A refill after an accepted loss has every synced write. | Scene: 24 paged collections |
| 30 | Flipped bits, a wrong clock and a lost etcd give no wrong answer. | 502 bits and 4 steps of a clock, under the earlier recorder. Etcd was wiped only on `e36ef23c`. |
| 31 | `restore --at` gives the keys as they were. | Not checked |
| 32 | Data at rest takes under 1.5 times its size. | Not checked |
| 33 | Gets and writes go on while an archiver is dead. | **Broken** for archived collections with pages |

Earlier runs on `e36ef23c` had 306,000 more requests of the new load and 32 more power cuts under it, with the same result.

The whole check ran again on `7d88883e`, after the last fixes, with 271,000 requests of the new load and nine power cuts. The result was the same. One of its runs ended early, when the rig tried to freeze a recorder that it did not have, and passed when it was repeated.

## What it found

**An archived collection that has pages stops taking writes while an archiver is dead.** Only one that had pages before it was archived has any. A merge syncs before it names a level (`Merges::run`), and a sync waits for every archiver. So the changes stay in the head until that is full.
A sorted set of 50,000 members took 6,400 `ZINCRBY`s, and then answered `UNKNOWN` and `UNAVAILABLE`. It showed in four runs of four. With both archivers up, the same set took all 15,000.

A gateway that is started with everything else after a power cut can exit with "the cluster is down". Its unit starts it again, but one that was started by hand stays down.

## How far to trust it

The new checker was given 46 kinds of planted violation, and has caught each. Three were missed at first. Two of those plants could be legal histories, and were made exact. The third was reported under the wrong promise.
One alarm was the checker's own, which took a `WATCH` of an empty list for no `WATCH`.

All runs shared four cores with other work, so they had some hundred requests of the new load a second, and races that need a high rate were tried thinly. No collection had over 60,000 entries.
Encryption, users' rights, full clusters and upgrades were not part of it.
