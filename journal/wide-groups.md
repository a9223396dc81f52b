# Wide groups, in which all servers share a crash

**Problem.** Each source of a rebuild sends as many bytes as were lost, and decoding loads the same servers. In a group of ten at 8+1 that is nearly all nine survivors. A crash took their links from 57% used to 85%, and the rebuild made 1.5 to 1.8 MB/s on links of 250 Mbit/s. Even full links would have given only 9.7, so no pacing could mend it.

A larger group was allowed, and collapsed after a crash. All new parity went to the few heirs, and the rebuilder moved old parity there too. Every shard also chose the same emptiest servers. A review measured that with a prototype, on 30 servers at 8+1 with links of 80 Mbit/s. Each row is one run or two.

| layout | rebuild, MB/s | p99 before and after, ms | longest wait, s |
|---|---|---|---|
| Three groups | 1.8 | 33 and 266 | 4.8 |
| One group | 3.0 | 39 and 1,430 | 10.1 |
| The same, without the rule for heirs | 4.4 | 125 and 411 | 3.1 |
| And with a fixed set of servers for each shard | 6.0, 5.8 | 30 and 96; 36 and 164 | 2.9, 3.1 |

## How the sets are dealt

The prototype took strides through the spec, which a new server changes wholly. I tried these in a model of 40 servers at 8+2. A rebuild goes at the pace of the survivor that is in most of the dead server's sets. That share is 1 in a group of ten, and at best 0.23.

| deal, for 80 shards | sets with data on a server | the busiest survivor's share, mean and worst | seats that a 41st server changes |
|---|---|---|---|
| Each shard takes the servers with the highest hashes | 11 to 23 | 0.45, 0.57 | 2% |
| The same, of those that lack their share | 16 | 0.42, 0.55 | 6% |
| And no two servers share over 1.5 times the mean | 16 | 0.36, 0.42 | 8% |
| **The same with 1.25** | 15 to 17 | 0.33, 0.37 | 14% |
| The same with 1 | 16 | 0.32, 0.35 | 17% |
| Always the server that shares least | 16 | 0.30, 0.30 | 51% |

With 40 shards the chosen deal has a share of 0.39, and with 160 of 0.31. The hashes are of addresses, so a removal shifts no other server. A changed seat moves blocks only towards a server with more room.

## The rules

| rule | where | test |
|---|---|---|
| Racks and free room outrank the set. | `pick_member`, as before | `SetsKeepToRacksAndSoNeedNoOtherServer`, `AServerThatIsMuchFullerIsPassedOver`, and the wide shapes of `EveryShape` |
| A server counts as full against the median. Against the emptiest, one new server would end every set of a group that is half full. | `room_to_keep_up_with` | `ANewServerChangesFewSeatsEvenIfTheOthersAreNearlyFull` |
| A death changes only that server's seats. An heir takes only new parity, and only in the sets that it is in. | `deal_sets`, `Roles` | `ADeathChangesOnlyTheDeadServersSeatsAndHeirsTakeOnlyParity` |
| While a server or a block is missing, no block moves for a role, in a group of any size. | `Rebuilder::better_place` | `ACrashMovesOnlyWhatItHasLost` |

## Where it meets other features

A set only ranks the servers that `pick_member` may choose anyway. It is not stored, and no client knows of it. The simulator's profile `wide` has failovers, folds, splits, racks, drains and additions.

| it meets | what holds, and where |
|---|---|
| A failover, at each of its steps | Copies are placed by `rank_sites`, which knows no sets. A death changes only the dead server's seats (`deal_sets`). `ACrashMovesOnlyWhatItHasLost`. |
| A client's death, an unknown outcome, a request id, a key's order, an intent, expiry, a delete | They cannot apply. Those are settled in the log and the index, and a set decides only which extents a segment gets. |
| Folding, cleaning, a rehash | Each new segment comes from `place_segment`. `EachShardOfAWideGroupKeepsToItsServers`. |
| A split, a drain, a new server | The deal follows the view, and blocks move by `Rebuilder::better_place`. `ANewServerChangesFewSeatsEvenIfTheOthersAreNearlyFull`, and the profile. |
| The archive, a sync, a power cut, a backup, a restore | They read and write records, wherever those lie. |
| An accepted loss | Status lists what is lost from each segment's own columns, and never from a set. No test loses `m+1` servers of a wide group on purpose. |
| A full cluster, and overload | Free room outranks the set (`pick_member`). `AServerThatIsMuchFullerIsPassedOver`, and the wide shapes of `EveryShape`. Admission does not see sets. |
| No keeper, or no etcd | Keepers whose views differ only spread the blocks less evenly. |
| Programs of 0.4.0 | Their keepers place blocks in the old way, and entries are the same. `--link-mbit` is refused before format 5. |
| Slow pollers, bindings, encryption, rights | They cannot apply, since only keepers deal. |
| Ten times the size | A deal takes time in proportion to shards times servers, once for each view. A group has at most 64 servers. |

## A reserve and a limit

Nobody knew the links' rates, so a rebuild's floor was a segment in 32 s, however fast they were. With `Tuning::link_mbit` it gets from 10% to 25% of the busiest link. Each shard takes that share divided by the most sets that two servers have in common, so keepers need not agree on anything.
The reserve was at first only the timetable that folds already had ([which failed](reserve-by-the-clock.md) over long round trips), and within the limit a rebuild still gives way. Whole blocks are too coarse for a limit, so nothing is lent under one. It is off by default, since the rate must be stated. The two percentages are a guess.

In `ARebuildGetsItsReserve` every slice is late, and the rebuild takes 2% of the links without the reserve and at least 7% with it. `ARebuildKeepsToItsLimit` has idle links. Neither changes what is written, or when a block counts as rebuilt.

All of a shard's jobs used to wait for the slowest, so a review saw a rebuild run for only a third to a half of the time. It now goes on beside any step that began without it (`Lanes`), but not once a failover or a new view is waiting. That was not timed by itself.

## Forty servers

```sh
benchmarks/busy_links.py --servers 40 --shards 40 --memory 1GiB --keys 1200000 --rate 100000 --clients 8 --mbit 60 \
  --keepers 4 --keeper-mbit 500 --warmup 8 --before 8 --after 30 --code 8+2 --tune=--link-mbit=60
```

The runs had five cores of a machine with a load of 14 to 80, so the latencies are rough. Links were 43 to 48% used, cleaning had not settled, and about 42 MB were lost. Each row is one run of the new code, and none was a control. No request failed, and no answer was wrong.

| layout | `--link-mbit` | memory over live bytes | messages for 1,000 | p99 before, ms | from 2 to 12 s | later | median and last shard whole, s | longest wait, s |
|---|---|---|---|---|---|---|---|---|
| Four groups at 8+1, beside another load | no | 1.74 | 160 | 48 | 495 | 57 | 17, 22 | 1.6 |
| Four groups at 8+1 | no | 1.74 | 169 | 19 | 1,040 | 65 | 17, 22 | 4.1 |
| One at 8+1 | yes | 1.74 | 171 | 15 | 92 | 19 | 10, 14 | 1.5 |
| One at 8+2 | yes | 2.12 | 178 | 29 | 97 | 24 | 10, 17 | 1.6 |
| One at 8+2 | no | 2.13 | 177 | 23 | 78 | 25 | 6, 12 | 1.7 |

The p99s are medians of seconds. Nearly empty indexes inflate the memory, most of all at 8+2, which has three copies of each.

**Both aims are missed.** They were a p99 under twice normal from 2 s on, and a rebuild four times as fast. The wide groups were whole 1.3 to 1.8 times as soon, and their p99 took 6 to 7 s to fall under 100 ms. With 40 shards the busiest survivor's share allows only 2.6 times, and so few bytes leave much of the time to the failovers. I did not trace the first seconds.
The limit made the rebuild slower here, and the p99 no better. The reserve is for links that are fuller or faster than these, and only its story shows a gain. A larger comparison was lost, because I gave its runs too short a timeout. `crash-on-busy-links` was not run again, and stays open.

## The chance of loss

By the formulas of the sizing page, with two crashes a year for each server and a rebuild of 7 minutes in a small group. A wide one is taken to rebuild one and a half times as fast, and any `m+1` of its servers to share a set, which overstates its risk at 8+2.

| 40 servers | years for one loss |
|---|---|
| Four groups at 8+1 | 52 |
| One group at 8+1 | 18 |
| One group at 8+2 | 27,000 |

So `tessera size` plans a wide group only with two parity blocks or more. For five billion keys of 1,200 bytes on servers of 240 GiB, that takes 48 servers, where groups of ten at 8+1 take 50.

## What `create` makes

With no groups in the file it made one, so 40 servers at 8+1 got the worst row above. A refusal would have broken scripts that work with 0.4.0. So it deals 20 or more servers with one parity block into groups of ten, with each rack spread evenly (`src/admin/grouping.h`), unless `--groups` says otherwise.
The price is that `add-server` then needs `--group`, and that `create` refuses if there are fewer shards or voters than those groups need. `tessera up` still makes one group, since its servers share a machine.

`tessera size` no longer says that a wide group rebuilds sooner, which no run on separate machines has shown. It plans two shards for each of its servers, as [the runs](reserve-by-the-clock.md) had.
