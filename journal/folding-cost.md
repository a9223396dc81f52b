# What folding and cleaning cost

**Problem.** Keepers and the work that they cause are about a seventh of the main job's CPU time, and the goal was to halve that.
It is missed: keepers' own time fell by less than a tenth. And at 85% full cleaning could not keep up, which is solved.

## The main job

Each second the keepers read 50 MB of log and 60 MB of segments, and write 70 MB. Their time was about 45% messages and wake-ups,
33% copying, checking and coding bytes, and 15% work for each record (perf).

These are nanoseconds an operation, in alternate runs of `tessera compare --only tessera --cases main --warmup 20 --seconds 15` on 6
cores of a busy machine. The later build also has a new path for gets, so only the keepers' row is about folding alone.

| | `d7f03d1` | `8f7d292` |
|---|---|---|
| keepers | 250, 227, 272 | 236, 255, 220 |
| servers | 1,078, 1,011, 1,166 | 912, 1,153, 897 |
| MB cleaned in 15 s | 589, 588, 585 | 572, 528, 555 |
| p99 of gets, us | 860, 795, 1,245 | 541, 754, 582 |

| change | effect |
|---|---|
| Folds of a sixth of the log, a segment cleaned in one part, its extents reused at once, one message for a poll, huge pages for buffers | Run side by side with the old build: keepers 237 to 201, servers 1,039 to 971. Context switches fell by a third. |
| Clients size chunks by their rate, and take the next from a batch's first round | 11.0 to 10.2 messages a tick. Takes that lose a race fell from 10% to under 1%. |
| A server's turn of 256 KiB in place of 1 MiB | p99 of gets 745 to 524 us, and 844 to 631, for no measurable CPU time. |
| Reno in place of BBR | Nothing. Not adopted. |

**Wrong guess.** That half the messages would be half the wake-ups. A long send seems to wake its receiver again and again, as
each segment arrives, so the share of wake-ups in the profile did not move. What is left goes with the bytes.

## Moving fewer bytes

The first row was measured. The others come from a throwaway model of one shard under the main job's keys, in its steady state.
The figure is the bytes that are written to stripes or read from them, against today's policy.

| option | bytes | verdict |
|---|---|---|
| 50% garbage in place of 22% | keepers at 149 ns, and a memory ratio of 1.92 for 1.58 | `--garbage-percent` offers it. The run ends before cleaning has settled; the model says -38%. The default must meet the memory target. |
| Victims by garbage alone | +11% | |
| By age in place of its square root, or by the age of their records | -1% to +18% | No gain. |
| Fresh records apart, by the age of what they replace | -4% | Not built. One lifetime says little about the next. |
| That, and survivors apart by age | -7% | Not built: two more open segments for each shard. |
| Segments a quarter the size | -3% | Not built. |
| Records age 1 s or 2 s in the log, in place of 0.5 | -12% or -24% | A 32 MiB log has no room for it, and a failover must replay all of it. |
| Not reading dead records | at most -28% of all bytes, by arithmetic | Not built. The log would need a directory in each chunk, and a segment a READ for each run of live records. |

Only refilling holes in place would avoid copying survivors, and it gives up [stripes that are written once](stripes-written-once.md).

## A nearly full cluster

`tessera measure churn --full 85`. The first three rows had 32 cores, and the last 6 of a faster machine.

| build | failed | p99 of writes | write amplification |
|---|---|---|---|
| `d7f03d1`, two turnovers | 30% | 13 s | 3.9, and 5.6 on a machine that keeps up |
| Larger rounds, push-back, and garbage in the log's reserve; three turnovers | none | 187 ms | 3.3 |
| **The log is read from a standby, beside cleaning, and cleaning hurries a segment before folding must stop**; ten turnovers | none | 9.2 ms | 3.4 |
| The same with one segment less for garbage | none | 9.6 ms | 5.3 |

A shard of that cluster has about 38 segments, of which 5 are garbage, so one more or less matters. The room that is kept for a
full log is needed only once puts are refused, and by then cleaning can have taken it back. The room for a lost server is not lent.

Folding and cleaning do not run side by side beyond that read. A cleaner that had seen a slot at one version could write it into a
checkpoint after a fold had written the next.

## Large values at rest

They took 1.21 to 1.22 times their bytes, against a target of 1.20. Each 2 MiB fold padded a stripe, and at rest a segment was left
alone with up to 4.6% of garbage. With larger folds, and a limit of 2% at rest, they take 1.18.
