# More homes when many clients write

**Problem.** One home for a group is cheapest for the main job (`few-homes.md`), and the wrong default for a fleet. With 1,800 clients
on 40 separate machines the homes were saturated, and killing them stalled requests for 2.1 to 3.2 s, against a target of 1 s. An older
build had failed 1,356 operations there. The only remedy was a setting that an operator had to know about.

A memory server reports nothing about itself, so the keeper needs another sign of load.

| sign | verdict |
|---|---|
| The home answers probes more slowly than the others | Not built. It shows only saturation, which is too late for a failover. A slow link looks the same, and moves would then add to a fault. |
| A count of busy time in the server | Not built. It changes the wire, and misses a full network: the saturated homes' threads were 30% busy. |
| Writes a second | Not built. Every bulk load would spread the homes for good. |
| **The number of clients that hold chunks of the log** | Chosen. The keeper reads that table anyway, and no fault raises it. It misses clients that only read. |

A client sends a home about 60 messages a second, so 256 clients take a tenth to a third of a core. The keeper commits the new
setting to the spec, where every shard and every later keeper finds it. It does not lower it, since a fleet's nights would then move every index twice a day.

## The moves were the longest waits

The method is that of [scale.md](scale.md#the-runs). Each row is one run, but for the first and last. The row without turns was never a commit: it is d8bdc0e with
`can_wait` always false.

| build | longest wait while spreading | after the kill |
|---|---|---|
| One home (4a25b04) | | 3.2, 2.1, 2.2 s |
| Homes spread, all shards at once (0b27e71) | 3.4 s | 1.1 s |
| Shards take turns, 0.4 s apart and not within 1.6 s of a failover (f3e71d4) | 1.75 s | 1.27 s |
| No turns, but witnesses are read a batch at a time | 1.7 s | 0.99 s |
| **Both** (d8bdc0e) | 0.82, 0.59, 0.77 s | 0.75, 0.63, 0.74 s |

The keepers' logs showed that each failover ended within half a second, and that the longer waits came from the planned moves behind
it. A move of a home took up to 2 s, where a failover took 0.3. It compared each cut chunk with the other copies in a round trip of its
own, and 340 writers had a chunk open. A failover at `m` = 2 did the same. Now a move takes 0.2 to 0.5 s.

`tessera status` counts a move that waits as under way.

## Turns that cannot overlap

Those turns were times, not a lock, so a shard's second step could fall in another's first. An independent check found 25 overlapping pairs among
198 changes on separate machines, by up to 0.49 s, and 1 among 48 on one. The manual had promised that pauses never add up.

| option | verdict |
|---|---|
| Staggered times (f3e71d4) | Measured below. They overlap. |
| A lease in etcd for each group | Not built. It lapses while a dead keeper's shard is still paused, and a commit that is late can outlive it. It knows nothing of failovers. |
| The commit compares the group's other views | Not built. etcd takes 128 comparisons, and a group may have 1,024 shards. Each waiting shard would keep reading every view, with a spec in each. |
| **Small records of the pauses, changed with the view** | Chosen. A move compares one key for each of its groups. A failover only writes them, so nothing can refuse it. |

The home of all shards was drained: 4+1 on seven local servers, two keepers, 6,000 operations a second, on four cores of a busy machine. Each
shard pauses twice. These are three interleaved runs, with pauses taken from the keepers' logs.

| turns | shards | drain | overlaps | least gap between pauses |
|---|---|---|---|---|
| Times (b746fd0) | 8 | 10.1, 10.0, 9.8 s | 0, 1, 1 | none |
| Records | 8 | 10.9, 10.2, 10.4 s | 0 | 0.43 s |
| Times | 16 | 16.5, 16.4, 16.5 s | 0, 2, 0 | none |
| Records | 16 | 19.3, 18.4, 19.1 s | 0 | 0.41 s |

So a step takes its pause and about 0.5 s. Where pauses are long, a drain is slower by their sum, which used to overlap. That has not been measured
on separate machines.

A failover can be stuck for want of the room that another shard's half-done move holds. So one that stands still for 10 s no longer holds moves up.
A move that gave a shard another rack used to wait like any other. It restores protection, and now does not.

**Open.** The same check saw a 4 MiB update wait 1.8 s while homes spread. A later one saw a 4 MiB put wait 4.8 s through a series of moves, whose pauses were about 25 ms each. Neither was traced.

**Wrong guesses.** That distinct connections are distinct clients. Every move cuts the writers of its servers, so five clients counted
as ten and the setting doubled again. The first story showed that. And that staggering alone would do: it only parted the waits, and the
longest got longer.
