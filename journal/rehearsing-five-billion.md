# Rehearsing five billion keys

**The question.** Do five billion keys fit 40 servers of 30 GiB, and what would stop their load? One machine can hold one server's share, which is 125 million. Keys and values have 16 bytes each, the least whose damage `tessera bench --no-load` can see.

**The benchmark's own load would have.** It keeps 16 bytes for each key, has at most 512 puts in flight, and gives up at the first failure. `tessera fill` keeps nothing for a stored key, repeats what fails, and can resume. Keys are numbered in 32 bits, so each machine takes a prefix of its own.

All runs had four cores of a busy Intel Xeon, and no link-time optimisation. Each is one run. After each load a home was killed under uniform gets and puts of all keys, and none failed or was wrong.

| | two shards of the real size | one group, at a tenth of the size |
|---|---|---|
| Servers at 8+1 | 10 of 28 GiB | 10 of 2.8 GiB |
| Shards, homes and log | 2, 2 and 256 MiB | 20, 10 and 32 MiB |
| The indexes grew for `--keys` in | 18 s and 166 steps | 9 s and 11 steps |
| The load, with no rehash and no failure | 165,000 keys a second, and 273,000 with [inserts in batches](inserts-in-batches.md), from 2 clients | 351,000, from 3 |
| Memory used | 16.6 GiB | 16.6 GiB, which was 88% of the capacity |
| A keeper's peak memory | 0.43 GB for one shard | 0.67 GB for ten |
| The crash's pauses | 48 and 130 ms | 90 to 180 ms |
| Whole again after | 17 s | 5 s |

A key takes 143 bytes. Its record is 56 and its parity 7. The two copies of the index take 79, with the announcement's eighth. It costs the loader 5.6 µs, the servers 2, and the keepers 1.1 to 1.9.
With 40 encrypted servers and 80 shards, 3 million keys took the loaders 7.3 µs and 0.023 messages each, or 14 and 0.084 with 32 loaders on the four cores. No put failed there, or with round trips of 30 ms.

**The forecast was that links would bind,** and the load take 7.5 minutes. It was wrong: on separate machines [admission](one-admission.md) first held the loaders to 1.1 million keys a second. The run with long round trips had already shown many refusals, and only 23,000 keys a second for one client, which was put down to the delay's own cost. A loader receives 785 bytes for a key, and sends 381. And before the load, keepers must send 390 GB of empty index, because each empty slot has a random version. Both totals are derived.

**What failed.** A loader goes at the pace of its slowest shard. So it tried to put off the keys that such a shard refuses, and go on with the others. With one of ten servers paused at a time, two clients made 118,000 keys a second, against 120,000 without. Presumably that shard's accepted puts fill the window first. It was taken out again.
