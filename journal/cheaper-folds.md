# A shard on many threads, and what folds still cost

**Problem.** One thread folded and cleaned each shard. Under uniform writes it reached about 150,000 a second, and the target is 330,000. Keepers are also a share of the main job that must shrink
for twice Valkey. The first is solved for threads, but not for links. The second is missed.

## The roofline

At 22% garbage, a uniform write makes the keeper read one record of the log and three of segments, and write three with their parity. At 330,000 a second that is 1.6 GB/s in and 1.4 GB/s out, or
13 and 11 Gbit/s. At the measured 0.7 ns a byte it takes 2.1 cores, so no tuning of one thread could do.

The main job moves about 180 MB a second for 0.12 to 0.14 of a core. In a profile, the kernel's copies took about 12% of that, our own copies 9%, and checksums and parity 7%. Those are the floor at these
bytes. The rest is messages and wake-ups (35%), and work for each record and slot (30%). A tenth of it all is in the threads that watch the servers.

## More threads

| option | verdict |
|---|---|
| Threads that only encrypt and send on the shard's own connections | Not built. It needs no new fencing, but every byte would be copied once more on the shard's thread. |
| Split each step by server | Not built. Every phase would wait for the slowest, and none would overlap the changing of slots. |
| An open segment for each thread | Not built. Each would take room from the garbage, and cleaning is promised room for only one. |
| **Hands with their own connections, which each take a whole part, and share an open segment** | Chosen. |

A hand reads records and their slots, and packs and sends stripes. Anything unusual, such as damage, is done again on the shard's thread. Its connections are listed on each server before it uses them,
so that a successor cuts them. The shard's own connection follows each errand, which gives the errand its receipt. Hands exist only while the shard needs about half a core, so the main job has none.

## Results

These are runs of `benchmarks/one_shard.py` on 16 cores of a busy virtual machine, over loopback, with 10 to 15 s of warm-up and 8 to 10 s measured. 330,000 writes a second were offered. No answer was wrong.
Each row adds to the one above, and all but the last are single runs, so differences of a tenth prove little.

| change | writes a second | keeper's cores |
|---|---|---|
| One thread | 153,000, with garbage at 31% and 3.2 million puts failed | 0.9 |
| Three hands fold and five clean (88% full) | 238,000; 279,000 | 2.2; 2.4 |
| Four and six, larger folds, and chunks freed without the slot lock | 307,000 | 2.0 |
| Changes of slots leave in batches of 1,024 (reverted) | 268,000 | 1.9 |
| **Writers with hands share the slot lock** | 328,000; 329,000; 330,000 | 2.2; 2.1; 2.2 |
| The same, and every put expires after 5 s (one run) | 328,000, with 201,000 keys expired a second | 2.1 |

In the last two rows no put failed, and the log stayed at 32 to 40 MB of 134. The p99 of the three runs was 1,292, 64 and 17 ms, and the first of those was not traced. With expiry it was 25 ms, and the shard
had emptied to 42% by the end.

**Wrong guess.** That the slot lock was held for round trips, so that batches or a group commit would help. The time was 1 µs for each record, about half of it the keeper's own, and the lock was 88% busy.
Only holders that overlap could help. They need no lock among themselves, because each reads its slots again on the one connection to the home and queues its checkpoints at once.

## The main job

Finding a slot by its fingerprint first, prefetching headers and a cache of segments took keepers from 0.40, 0.40 and 0.39 µs an operation to 0.38, 0.38 and 0.39, side by side. That is within the noise.

Keeping hot and cold records apart was modelled, and not built. The model has one shard with the main job's keys, and counts each slot's logged writes as its heat. Its figures for today's policy agree with the real ones.

| policy | records moved for a write, 30 to 60 s after the load | in the steady state |
|---|---|---|
| Today: folded and cleaned records apart | 3.28 | 3.38 |
| Two open segments by heat, with the best threshold and choice of victims | 3.03 | 3.02 |
| Three | 2.91 | 2.92 |
| Three, by each key's true rate | 2.74 | 2.86 |

So a byte of heat for each slot would save 8% to 14% of the bytes, which is about 1% to 2% of the main job. Not reading a victim's dead records would save 13% more, by arithmetic, but the keeper would have to remember where each lies.

## Left to do

- A shard's bytes still all cross its own keeper's link. Hands on other keepers would need errands and their lists of moves to travel through the servers.
- Cleaning does not yet give way on busy links, and its bursts are as they were. `SpareLinks` sizes steps from 128 KiB, but each part of a cleaning pads a stripe, and a large part on a starved link would
  hold up changes of the view for seconds. A part must first be able to span several steps.
- `tessera size` still counts on one thread for each shard.
