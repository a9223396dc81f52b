# Folds that leave dead frames unread, and what keepers still cost

The figures are of `4ff9a7d1`, a build that was shelved. Its list of frames has [come back](live-bytes.md), behind the stop word that a chunk has had since.

**Problem.** On separate machines keepers received 27% of all that servers sent, and links bound a group. Twice Valkey also needs cheaper keepers. Keepers now receive a quarter less. **Their CPU time fell by only 2 to 7%, and the whole job's by at most 2.4%.**

Under the main job keepers received about 122 MB a second. By arithmetic 54 of those were log, 52 victims of cleaning, 5 chunk tables, and the rest slots. Only 21 MB of the log were live.

## Finding the dead frames

| option | verdict |
|---|---|
| Guess that each frame has the size of the one before | Not built. It would serve the benchmark, and no real values. |
| Walk all chunks' headers side by side | Not built. It takes a round trip for each frame of a chunk. |
| The writer lists slots and versions | Not built. It spares a READ for each frame, but dropping a record would then rest on the list. |
| The writer lists sizes in the fill table's unused words | Not built. A chunk of one unit has none. |
| **The writer lists sizes behind its last frame** | Chosen. The list only says where headers may be. Their marks and the slots decide, as before, so it needs no check and no level. |

**Wrong guess:** that a chunk nearly always has room left for its list. The main job's frames fill ten units exactly. The first build saved only 8 MB a second, in a run that was overloaded too. A writer now keeps a 512th of a chunk free.

Asking takes three more round trips, so a fold asks only if the one before found enough dead bytes. Uniform writes never do.

## Results

Old and new ran the main job at once on eight cores of a busy machine, over loopback and without link-time optimisation, for 14 or 15 s after a warm-up of 30. Cells give old and then new. No operation failed or was wrong, and garbage was 21 to 22% in all.
"Old" had the changes behind switches that were off, which may have slowed its servers a little. Its clients already wrote lists, so that cost is not shown.

| run | keepers receive, MB/s | keepers, µs an operation | servers | all | p99, ms |
|---|---|---|---|---|---|
| Plain | 123, 94 | 0.383, 0.377 | 1.495, 1.499 | 4.34, 4.37 | 2.8, 2.7 |
| Plain | 120, 92 | 0.376, 0.353 | 1.404, 1.350 | 4.09, 4.03 | 2.0, 2.4 |
| Encrypted | 122, 91 | 0.497, 0.468 | 2.179, 2.076 | 5.72, 5.58 | 7.8, 4.3 |
| Encrypted | 121, 91 | 0.560, 0.521 | 2.402, 2.334 | 6.25, 6.15 | 5.2, 5.2 |

The main job was not run on limited links, so what the bytes gain there, and what the round trips cost, is not measured.

Single changes are below the noise of those totals. These are from one profile of four clusters at half the load, in ns an operation of the functions concerned. Keepers took about 630 there, and servers 2,000.

| change | gain | verdict |
|---|---|---|
| Skipping dead frames | All of the bytes above, and no CPU time that one overloaded run could show | Kept |
| Packing 2 MiB at a time | About 20, in page faults and the kernel's copy, and 60 MB of the keepers' memory | Kept |
| Prefetching records before they are packed; before they are checked | 14; 1 | Kept |
| Servers: a locked instruction in place of MFENCE | About 20 | Kept |
| Servers: prefetching within long verbs; a verb's second page | None; a loss of about 15 | Dropped |
| No slices, as a bound on what fewer messages could give | A tenth of the keepers' packets, and about 10 | Dropped |
| `GOMAXPROCS=1` for etcd | 23 to 28 of its 90, at the full load | Not taken. It would help only a local cluster's figure. |

So pacing is not what ate 8% after `3489eca5`: a build from before it cost keepers 0.407 µs, against 0.406 in a later run. Splits, deeds and the change stream hardly show in the keepers' profile. The servers' memory rose by 276 MB, which is about what eight logs that double take.

## What is left above the roofline

This is one plain profile from before these changes, in ns an operation. The keepers' floor is what their 620 bytes an operation must cost once.

| part | ns | floor |
|---|---|---|
| Keepers: the kernel's copies, checksums and parity | 66 | 66 |
| Keepers: copies from the buffer of replies, and into stripes | 40 | 20 |
| Keepers: the rest of the kernel, for about 900 messages and 730 wake-ups a second | 141 | Unknown. Some of it goes with the bytes. |
| Keepers: their own code and its libraries. No function has over 16, and passes over chunk tables have about 15. | 168 | |
| Servers: verbs, which mostly wait for the region's cache lines and page tables | 354 | About 320, at 9 ns a line |
| Servers: cold code and data after each sleep | 156 | |
| Servers: the kernel, for 9,700 wake-ups a second | 926 | [The messages set it.](roofline-of-a-tick.md) |

Keepers and etcd are a tenth of the job. If they cost nothing, 1.36 times Valkey would become about 1.5.

## One shard

`one_shard.py` on 16 cores still does 330,000 writes a second over loopback, with a p99 of 19 ms and a level log. **With `--gbit 10 25` it misses that,** at 257,000, 262,000 and 276,000, with waits of 7 s and garbage at 30%. The old build was not run beside it.

A third of the cores were idle, and no thread had half a core. What binds is that a shard folds one batch at a time. Its 32 MiB take 20 to 30 ms to read, and 30 to 60 more for the later round trips, where the rate leaves 79 in all. Overlapping folds would end that, and were not built.
Shares that take turns to read gave 275,000, and with a limit of 64 MiB 288,000. That limit alone gave 261,000, and 190,000 with 815,000 failed puts while the rest of the machine was heavily overloaded. None was kept.

## The peak

On eight cores, ten servers under 200 clients left 2.75 cores idle, with a p99 of 15 ms. Under 240 the cores were full: clients took 5.1, servers 2.15, of which the home had 0.84, and keepers 0.42. So on one machine the clients' CPU time binds the peak, and keepers are a twentieth of it.
