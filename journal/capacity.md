# Capacity is a function of the spec and the keys

**Problem.** `Room` (see `room.md`) placed the copies as keepers would, for every possible loss, and gave the blocks what was left. So room followed from the ranking, and the ranking from the order in which
servers had joined. The number of homes followed from the index's present size, that size from the room, and the room from the homes. Seven known issues came of it: one restart took 40% of a cluster's room, a wave of
keys moved homes, and commands had to invent future views to predict the keepers. Keepers also raised `homes` with no look at the room, which could cost a fifth. Six servers of 256 MiB were full at 30%.

| option | verdict |
|---|---|
| Rank servers by the spec, and not by seniority | Not built. A restarted server would take its homes back, so one in a crash loop would pause its shards twice each time. |
| Fixed seats, each with room for a declared number of keys | Not built. A design review computed 2 to 17% less room, 8 to 21% more loss if the keys are overstated twofold, and a quarter to everything on servers of 256 MiB. |
| Give every order the least quota of any | Not built. It takes a search over orders, and keeps the loop between homes and index. |
| Always spread the copies evenly | Not built. The main job then takes 33 messages a tick for 11 (`few-homes.md`). |
| **Keep the same berths on every server, and spread the copies only as the group fills** | Chosen. |

## Berths

A berth is room for one copy. Suppose that each server keeps `q` of them clear of blocks, and a shard may put a new copy on any of `n` servers. The other shards have at most `(shards - 1)(m + 1)` copies. If `n q` is more than that,
one berth is free, wherever those copies lie and whoever wins the race. That is all of `berths_for`, with two values of `n`: the servers that are left after all the losses which the data survives, and those in racks that have no
copy after one loss. Ten servers with eight shards need two berths each, and 4+2 in three zones of three needs two for four shards.

So capacity needs no ranking. It is the segments that fit on what the berths leave, without any one server. Any placement with at most `q` copies on a server reaches it, and greedy placement always finds one, by the same count.
That leaves the choice of homes free, for load or for an heir that is to shed its shards, and a split only changes the number of shards.

Few homes hold more copies than they have berths. That is a loan from the blocks, which `Spreader` calls in by doubling `homes` when a sixth more data would not fit. It never lowers the setting, so homes move at most a few
times in a cluster's life, and only when it is over about 70% full. On small servers it is sooner. The price is that such a cluster sends more messages, where it used to be full.

## The rest

- **The index** counts with the size that its keys need, and not the size that it has. One that is larger lowers the quota only until it has shrunk.
- **Quotas are in data columns,** and a shard's reserve is in segments of the width that it can write. It was three full segments, which are nine narrow ones at 3+2 after two losses. That was `many-logs-leave-no-room-after-m-losses`.
- **The reserve takes at most half of a share.** It used to take all but three segments.
- **Writers are paced by the index that the log's keys will need,** as well as by their bytes. The flood of `tiny-records-overfill-small-servers` now stores 826,000 keys and ends 11% over its room. It stored 374,000, and ended with no room.
- **Commands count the log** as new data, and leave out a dead server that has been replaced.
- **A restore may go half a log past the quota,** and not a quarter. Two shards are larger than four and differ by more, and with a quarter 2 of 10 full backups did not fit back.
- **Servers under 384 MiB get two shards a group.** The rule alone left six of 256 MiB at 29.5%, because four logs of 32 MiB and four reserves are most of them. With logs of 16 MiB, which the largest record forbids, the sums give 42%.

## Before and after

These are percentages of all memory that keys and values fill. They are computed with the code of `2aa71e1` and with this one, for servers that joined in the spec's order. The old figures assume an index of just the right size.

| servers | code | shards | 8,000 bytes a key | 1,200 | 70 |
|---|---|---|---|---|---|
| 6 of 256 MiB | 4+1 | 4 | 29.5 → 29.5 | 29.1 → 27.1 | 11.6 → 11.6 |
| 6 of 256 MiB | 4+1 | 4, and now 2 | 29.5 → 46.3 | 29.1 → 42.7 | 11.6 → 16.1 |
| 6 of 512 MiB | 4+1 | 4 | 36.5 → 46.3 | 34.5 → 43.5 | 22.3 → 18.6 |
| 6 of 1 GiB | 4+1 | 4 | 48.8 → 54.1 | 46.0 → 50.4 | 26.6 → 21.9 |
| 5 of 1 GiB | 4+1 | 4 | 43.1 → 45.6 | 41.2 → 43.2 | 25.0 → 18.5 |
| 5 of 1 GiB | 4+1 | 16 | 23.7 → 17.7 | 23.3 → 17.5 | 9.5 → 9.1 |
| 4 of 256 MiB | 2+1 | 4 | 8.9 → 5.9 | 8.7 → 5.8 | 6.5 → 3.8 |
| 5 of 256 MiB | 2+2 | 4 | 2.4 → 4.7 | 2.3 → 4.6 | 1.7 → 3.1 |
| 5 of 384 MiB | 3+2 | 8 | 2.4 → 3.2 | 2.3 → 3.1 | 1.7 → 2.1 |
| 11 of 512 MiB | 6+3 | 16 | 9.7 → 9.7 | 9.5 → 9.5 | 4.7 → 2.8 |
| 16 of 256 MiB | 4+1 | 4 | 54.6 → 53.9 | 50.8 → 47.9 | 22.1 → 14.9 |
| 7 of 192 MiB in racks `abcdeab` | 3+1 | 4 | 8.4 → 11.8 | 8.3 → 11.6 | 3.7 → 6.2 |
| 7 of 1 GiB in racks `abcdeab` | 3+1 | 4 | 37.4 → 33.9 | 36.8 → 32.6 | 15.3 → 15.5 |
| 9 of 1 GiB in three racks | 4+2 | 4 | 31.8 → 35.7 | 30.7 → 33.6 | 11.6 → 14.6 |
| 6 of 16 GiB | 4+1 | 4 | 54.9 → 58.1 | 51.5 → 54.5 | 28.3 → 23.4 |
| 10 of 240 GiB | 8+1 | 8, on 2 homes | 68.2 → 73.1 | 60.7 → 68.4 | 32.7 → 29.4 |
| 10 of 240 GiB | 8+1 | 8, on 8 homes | 73.1 → 73.1 | 70.0 → 68.4 | 32.7 → 29.4 |
| 12 of 240 GiB | 8+2 | 8, on 2 homes | 66.9 → 66.0 | 63.8 → 60.7 | 26.0 → 22.2 |

A real cluster of the second row, with values of 8,000 bytes, refused puts at 93,432 keys, which is 46.5%, and `tessera size` had said 93,318. No batch waited over 0.2 s, although its homes spread on the way.

Room is lost where the count is pessimistic: with many shards on few servers, or few racks. A cluster of format 3 also keeps room for one second index on every server, where it kept that only just before a resize.
The script `upgrade-of-an-overfull-cluster` upgrades the worst of these shapes while it holds 110 MiB of what is now 60, kills a home, and finds every key. Such a cluster has no promise of a free berth until data has been deleted.

## What did not come out as hoped

- **The code is no shorter.** These files had 1,266 lines, and have about 1,370. `Room` shrank by a quarter and lost its recursion and its five special figures, but the berths, the placement of all shards together and the raising of homes are new.
  `FailoverRoom` stays, because after a loss status must still say whether the next would find room, and the count above is too pessimistic for that.
- **Without etcd homes could not spread,** which [stopped puts](bugs/etcd-outage-fills-a-shard.md).
- **Keepers of 0.3 keep room by the old rule,** so the count does not hold while both kinds run.
- **Shards were taken to be of one size,** which [placed keys broke](bugs/placed-keys-leave-no-room-to-fail-over.md).

**Wrong guesses.** That a spare berth on every server was needed for planned moves. On servers of 256 MiB it would have cost a fifth of the room, and blocks can make way for it until they need it themselves.
And that one count would do for racks. It asked for a berth for every shard in three zones, since it let the other shards put all their copies in one.

## `tessera size`

The sizing page recommended four groups with two homes for the target, which would have been 96% full. They are now 85% full at any number of homes, which is past the alert, so the command asks for five. It also asks for 16 shards
a group and 11 keepers, where the page had 8 of each: a keeper's thread and link were 70% and two thirds busy. Its unit costs come from runs on one machine and a model of cleaning, and no fleet has checked them.
