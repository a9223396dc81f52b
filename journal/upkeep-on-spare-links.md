# Folds, cleaning and scrubs on what the links spare

**Problem.** Only rebuilds used [the signal](spare-links.md). A fold read up to 8 MiB from one server at once, and a cleaning 16 MiB from eight. On links of 100 Mbit/s at 70% of their top rate, the median request took 10 ms in a second without a fold, and 60 ms in one with it.

Two things had stood in the way. A job's step must end before the view can change, and 16 MiB at the least rate take half a minute. And each part of a cleaning padded a stripe, which is about 9% of a part of 1 MiB.

| option | verdict |
|---|---|
| A part that spans several steps | Not built. The walk and the writer would both have to resume, under another view. |
| Small parts that pad | Not built. They make garbage just where bytes are scarce. |
| **Parts that follow the slice, and hold back the records of their last stripe for the next** | Chosen. The mutant `forget_held_back` guards it. |

All of it hurries, which is to say that it goes at once as before, when something waits for it:

| work | hurries when |
|---|---|
| Any | A server may have failed, or the keeper has news for the view. |
| A fold | Writers are paced, or have filled a third of the room that they had left, or after 700 ms. That room ends at twice the usual backlog, since a failover must copy it. |
| A cleaning | Memory or the segment table is short, or garbage is a quarter above its setting. |

A scrub no longer rests between the parts of segments, and no longer holds the slot lock there. It still rests between those of the index and the log, which hold folding up. Crossings keep to `--rebuild-mib-per-s`, and sweeps for expired keys to their pace, which saves CPU time.

## Results

Old and new ran side by side on eight cores of a busy machine. `tail.py --clients 12` is the case above, whose target for the median is 14.6 ms.

| case | before | after |
|---|---|---|
| `tail.py`, median in ms | 24.9, 34.6, 29.1 | 11.4, 9.3, 14.0 |
| Its p99 | 199, 170, 197 | 86, 64, 93 |
| Main job, p99 of gets in ms (two runs) | 2.4, 7.5 | 1.5, 4.0 |
| Its keepers, in µs an operation | 0.370, 0.398 | 0.382, 0.418 |
| Its memory for each byte of data | 1.64, 1.64 | 1.66, 1.64 |

So the slices cost keepers about 4%. [Logs that grow](log-sizes.md) had gained about as much by themselves, in one such run: 0.390 to 0.370 µs, and 12% fewer bytes moved, because records age for longer. That raised resident memory from 1.96 to 2.17 times the data, as more of the logs is touched.

`one_shard.py` was offered 330,000 writes a second on 16 cores. No put failed, and no answer was wrong.

| links | before | after |
|---|---|---|
| Loopback | 329,000, p99 15 ms, 2.0 cores | 330,000, p99 14 ms, 2.3 cores |
| `--gbit 10 25` | 275,000 | 299,000 and 285,000 |
| The same, and every put expires after 20 s | | 282,000 |

**On limited links the target is missed,** with waits of seconds and garbage at 28%. The keeper's link has twice the rate that it needs, but the routers and shapers share those cores. I did not trace which binds. The p99 of 1.3 s that was once seen on loopback did not come again.

## A rebuild's CPU time is still twice its target

It costs 4.8 to 5.9 s a GB. Each byte takes eight to be received, and those alone cost about 2 s: decryption 11% of the profile, two copies 13%, decoding 6% and checksums 6%. Wake-ups take 17%, and most of the rest is the kernel's network, with the router and shapers of the test.
**Wrong guess:** that fewer messages would help. Parts of 4 MiB and slices of up to 8 gave 5.1, 5.4 and 5.2, against 5.3, 5.9 and 4.8, and were reverted.

## What is left of the main job's keepers

The shards' threads have 87% of their time, the probes and pulses 10%, and the helpers 2%. So fewer idle polls could save at most 0.05 µs, and fewer reads of etcd a part of its 0.08. The bytes are what counts. These were not built, and the figures are by arithmetic:

| idea | of the bytes that keepers receive |
|---|---|
| A list of frames in each chunk, so that dead records of the log are not read | -25% |
| Notes of where records have died, so that a cleaning reads only their headers | -15% |
| A record's place rewritten when it is moved, so that one from before a rehash needs one slot and not three buckets | -10% |
