# A rebuild's reserve is kept by the clock

**Problem.** On [40 separate servers](where-the-time-goes.md), rebuilds got far less than the share of the links that `--link-mbit` reserves, although keepers' cores and links were mostly idle.

## What bound

I added 60 ms to the keepers' round trips once they had connected, as a queue does, and logged every step of a rebuild.

1. **A step made two parts, and took four round trips.** The reserve was a timetable within one part, which had a tenth of a second's bytes and at most 128 KiB. A part took 260 ms. So a shard could make 1 MB/s at most, where the reserve of that fleet's wide group was 8.3.
2. **Time between parts was lost.** Taking an extent, saving the table and waiting for the other jobs took up to 400 ms more, and no timetable counted those.
3. **A shard that had lost its home began 15 s late.** Its rebuild waits for the copy of its index, which made the same mistake in up to 256 steps.

My first rig was VDE's wirefilter. Under bulk traffic its 60 ms became 300 to 2,000, and it hid most of the gain. `tests/repros/lib/delay_line.py` has replaced it.

## Options

| option | verdict |
|---|---|
| Larger parts | Not built. One large enough is a burst of tens of MB, and holds the thread while it is checked. |
| Lend the blocks to helpers, with a pace in each order | Not built. Helpers wait for no other job, but they look only twice a second, and a shard would have to divide its rate among them. |
| Transfers that outlive a step | Not built. A failover relies on no job being under way. |
| **Keep an account by the clock, and make up arrears with parts that wait for no reply** | Chosen. A rebuild that is on time runs as before, and still gives way. |

Arrears of over 100 ms leave evenly within 200 ms, in at least 32 parts that are checked in their order. Those of over a second are forgiven, and so are all while writers wait for the shard's folds, since the keeper's own link may then be what is short. At most 400 ms of the reserve is unanswered. These four times are guesses, and were not varied.
A step of an index copy is now as large as the time since the last one calls for.

At first a flow began no part at all if the shard was disturbed. Its step, which goes on until it has made something, then went round for ever. Seed 1116 of the profile `wide` found that, after 200 mixed seeds had not. `AFlowThatMayNotGoOnStillMakesOnePart` is its test.

## Results

```sh
benchmarks/busy_links.py --servers 24 --shards 24 --memory 1GiB --keys 1000000 --rate 5000 --clients 2 --mbit 200 \
  --keepers 3 --keeper-mbit 1000 --warmup 5 --before 4 --after 45 --code 8+2 --tune=--link-mbit=200 --queue-ms 60
```

In one run each on a busy machine, the old build had no shard whole after 45 s. With the account, seven of eight were whole in 13 to 16 s, which is their reserve. The eighth had lost its home and took 27 s, which led to the third cause. That one's gain by itself shows only in its story.

```sh
benchmarks/busy_links.py --servers 40 --shards 80 --memory 1GiB --keys 2400000 --rate 160000 --clients 8 --mbit 80 \
  --keepers 4 --keeper-mbit 1000 --warmup 32 --before 10 --after 50 --code 8+2 --tune=--link-mbit=80
```

Each row is three runs, on eight cores of a quiet machine. About 100 MB were lost. The old build is `4c572dc7`, and neither had the failover that copies no log. Links were 62% used before the crash, 54% in groups of ten, and 75% with the delay. The p99 was then 22 to 67 ms. No request failed.

| layout | build | last shard whole, s | MB left after 35 s | seconds with a p99 over 1 s | the worst of them, s |
|---|---|---|---|---|---|
| Four groups at 8+1, with no `--link-mbit` | old | 43, 41, 44 | 18, 12, 16 | 41, 39, 43 | 5.8, 6.7, 7.1 |
| One group at 8+2 | old | 26, 25, 26 | 0 | 20, 13, 19 | 3.0, 2.7, 3.7 |
| | new | 24, 24, 24 | 0 | 15, 14, 18 | 2.9, 2.2, 2.6 |
| The same, with a limit of 10% | new | 37, 42, 42 | 1, 5, 6 | 11, 8, 11 | 2.5, 1.8, 2.6 |
| With `--queue-ms 40` | old | 0, 0 and 1 of 20 by 50 s | 53, 50, 49 | 9, 10, 9 | 3.9, 3.6, 3.3 |
| | new | 14 of 20 by 50 s | 32, 20, 20 | 14, 8, 8 | **8.0, 4.4, 4.7** |
| One group, with no fault | new | | | 1, 0, 0 | 1.1, 0.3, 0.3 |

**Both targets are missed.** The wide group is whole 1.8 times as soon as groups of ten, and not four times. Its p99 takes 12 to 20 s to come down, and not 2. With the delay, a rebuild that takes its reserve also makes the worst seconds worse.

- **Four times is beyond these links.** Groups of ten made 2.3 MB/s, by starving their clients. Four times that would take about 28% of the busiest survivor's link, which was full with less.
- **The p99 follows the busiest link,** which sent 73 to 76 of its 80 Mbit/s from 3 to 15 s, also with the limit of 10%. In a smaller run that counted each link, the two heirs were the busiest. They sent keepers 19 and 21 Mbit/s, where all had sent 12 before and most others now sent 16. That run had links of 34 Mbit/s and a busy machine, was overloaded before the crash, and failed 156,000 requests, so only its bytes count. I take it that the pause's backlog drains slowly through such a link, but did not trace that.
- **Links this slow overstate fixed costs.** In that smaller run, keepers took half of what servers sent even before the crash. By arithmetic, most of it is each shard's reading of the extent and chunk tables, which would be under 1% of a link of 25 Gbit/s.

What to try next is more shards for each server, so that a dead server's homes go to more heirs. With two parity blocks a rebuild could also leave the heirs out of its sources. Neither was tried.

Where the keepers' links cannot carry the reserve, one run of each build showed no harm to clients (`--keys 800000 --rate 40000 --mbit 500 --keeper-mbit 130 --tune=--link-mbit=500`). The later p99 was 6.4 ms before and 6.7 after, and the logs held up to 25 and 44 MiB.

By arithmetic, the reserve rebuilds a third of a link's rate in a wide group of 40. So 170 GB take 3 minutes on links of 25 Gbit/s, and 17 on 4. No run has had that size.

## Status, and the deal

I expected the 95 MB that `tessera status` read to be what made it slow. It was mostly CPU time. For each of 3,200 pairs of a shard and a server it counted the votes in quadratic time, found each member by its address, and after a crash held an election.
Those are now done once for a shard, or in one pass. Segments on the same servers are judged as one, so their number hardly counts. A repeated reading waits only 100 ms for a server that was silent through the first.

Only the first copy's segment table is read whole, and the others where it has an entry. No record lies in a segment that one copy lacks. Status would miss a segment whose header on the first copy is damaged into exact zeros, until a scrub has mended it. A list of the entries in use would save the rest, but needs a change of format.
At five billion keys a table has about 1,000 entries and not 4,096, since segments are larger.

| 40 servers and 80 shards at 8+2, on a busy machine | MB read | CPU-seconds | seconds |
|---|---|---|---|
| Before | 95 | 1.3 | 2.0, 2.2 |
| After | 33 | 0.35 | 0.7, 0.8 |
| Before, with a silent server | 95 to 106 | 2.5 to 2.7 | 4.5 to 6.0 |
| After, of which 1 s is the wait for that server | 33 | 0.4 | 1.8 to 2.0 |

These changes were not timed apart. A keeper now deals its shard's set once for each view (`Extents::roles`), where it did so for each segment and block.

## Where the account meets other features

| it meets | what holds, and where |
|---|---|
| A failover | No part begins once the shard is disturbed (`Rebuilder::catch_up`), and the step ends when those under way have. A block is entered only by `Rebuilder::end`, as before. |
| Damage | Every part passes `passes_checks` before it is written. `ARebuildThatCatchesUpMeetsDamage`. |
| Cleaning, a rehash, a split, a drain | A step begins parts for at most 400 ms, and stops for a job that is awaited. Only lost blocks catch up. |
| Overload | The limit and `--rebuild-mib-per-s` cap the reserve (`rebuild_rates`). `ARebuildKeepsToItsLimit`. No test shows that arrears are forgiven for writers. |
| No keeper, or no etcd | The account is in the keeper's memory, and a new one owes nothing. |
| Programs of 0.4.0 | Nothing new is stored. |
| Ten times the size | A transfer has at most 32 parts of 1 MiB under way. `ARebuildGetsItsReserveOverLongRoundTrips` and `AnIndexIsCopiedInTimeOverLongRoundTrips` have the delay. |
| Clients' deaths, unknown outcomes, ids, order, intents, expiry, deletes, the archive, restores, bindings, rights | They cannot apply. The same bytes go to the same extent, and no address changes. |
