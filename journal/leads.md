# Leads

None of these has been fixed or ruled out. Unless a line says otherwise, it comes from reading, and has no test. [leads-tried.md](leads-tried.md) has those that were struck.

## Seen once

- On code that was backed out, an acknowledged `MULTI` was on two of its three keys during a split. It is unexplained, and [has not been repeated](leads-tried.md#the-transaction-on-two-of-three-keys).
- After two power cuts and an old etcd, a client stayed unavailable for 100 s. `era-repeats` may have been the cause.
- `overwrites-stall-after-a-crash-when-nearly-full` had five puts refused as busy on a starved machine.
- On a starved machine, `accept-loss-stays-armed` once found two paused servers still out 5 s after they had been resumed, with no keeper running. It passed the next run, and was not traced.
- `cancelled-poll-drops-results` aborted once under load. 9,000 more cancellations on one shared core did not repeat it, and [the abort that was found](bugs/cancellation-acts-in-a-submit.md) needs a larger batch.

## Transactions in the archive

- Status does not count keys whose intent's fate is lost.

## Syncs and losses

- Three give-ups of one shard within about 32 s, with etcd going back, can still strand a client (journal/bugs/era-repeats.md).
- A sync now reads its key's whole value: 1,000 syncs of 1 MiB values read 1,031 MiB.

## Restores and archivers

- With an empty etcd and empty servers, no message names `create --for-restore`.
- A restore's record of its loads has [some gaps](record-of-loads.md#what-is-left).
- A restore takes a page for lost if its servers are dropped and refuse connections (`has_ended`). So a firewall that rejects more than `m` of them just then might make it replace a sound collection with the backup's. From reading.
- An archiver's `/health` is always 200.
- `up` and a restore into a new cluster have no etcd that could know of a dropped archiver, so the operator must name every copy.
- While given-up slots await a backup, no sync succeeds (in the manual).
- A sync does not wait until its streams are listed. If both archivers stall for a second, a power cut in the next 5 s needs an operator, although later syncs have succeeded. From reading.
- The cut's search is bounded, but remains (journal/bugs/cut-search-gives-up.md).
- A newer scan gets the archive's request ids, also that of an order which `restore --overwrite` undid while the archivers were out. Nothing in a scan tells the two apart, and the other choice doubles synced orders.
- A backup of `285443c9` is dated by its machine's clock, and that release's streams do not name their archiver. So take a new backup after the upgrade.

## The libraries

- A transaction cannot commit on a value that is always renewed for less time than one attempt takes. From reading.
- Snapshots of different lists of busy keys still take turns, and a crowd of them may time out. Untried.
- The library counts nothing of what a transaction's function writes against `max_in_flight_mib`. The gateway makes up for it with a measured factor.
- Large gets of all groups share one line for memory.
- A runtime that starts after a client's I/O thread has already run another update function cannot stop that thread ([the bug's file](bugs/mono-freezes-with-io-thread.md)).
- The table of request kinds tests a sync only for its deadline and its one result, and has no cells for memory or the I/O thread.
- A transaction's unlocked reads can still chase a key that keeps expiring.
- An idle client's transaction may get no limit for its commit, so that gets wait for a keeper. `read_in_turn` may stall if the last keeper dies during its write.
- Requests that are split off a plan after a hidden fate count as in doubt. Nobody has counted the unknown outcomes that this adds in a failover.

## The gateway

- The gateway's gets and lone commands have not been timed beside `209b6c9d` on a quiet host. [Counts of their work](gateway-gets-traced.md) show no loss in lone ones, and some in the gateway's part of a pipelined get.
- Valkey's own tests were not run again on Lua 5.1 or with atomic commands, so the counts in docs/gateway.md are from before.
- `TIME` can step back by milliseconds (now in the manual; not traced).
- lua.org's own list of 5.1.5's bugs could not be opened. Debian's changelogs and Valkey's patches were read.
- Thirty connections that send `MSET`s of two values of 1.9 MB take a gateway to 180 MiB of a `--buffer-memory` of 160.
- Only django-redis 5.2's script texts and redis-py 4.3 were tried.
- A write that the gateway reads late is dated back. That ended a loaded case of an `EVAL` and an `EXEC` undoing later writes, but has no test.
- Writes of one key that each take over 50 ms for their size take turns, and may pile up.
- The gateway's own load stretches the time after which a write counts as slow, on a crowded key.

## Keepers

- A split's child is born only once a copy of the parent answers. While the parent is stranded, the child's keys answer "unavailable" and not "lost". From reading.
- While etcd is down, a parent's view keeps its child's first one, so a view that is nearly full may not fit a failover. From reading.
- A shard whose index had grown for announced keys in a group of its own failed over to a server of its former group. The two shards there then refused puts as full, although the cluster had one key in its workload, and still did so 0.5 s after that copy was dropped. Berths are sized by the largest neighbour's copy. An announced index [now gives way](bugs/announced-index-takes-a-neighbours-room.md) to the shards of its own group, but not to those of another. Seen once, in seed 67 of `changes` with [a trial fix](bugs/announced-index-fills-the-view.md).
- Only growth for announced keys leaves the view room for the copies of a failover. Keys that have come, a larger log or more members can still take that room. At the planned 64 KiB, 40 servers and m = 2, that needs well over 1,000 extents a copy. From reading.
- No test of CI runs real processes with `--lease-ms 0`. One run of `chaos` for 20 s passed.
- The mutant `etcd_votes` still also takes out the doubt of a view, since its extra vote would count for the absent too.
- `accept-loss` timed out on an overfull group of which half was paused.
- `accept-loss` waits until its timeout if both copies of an index are lost after its list was made, while most of the group lives.
- A group that lists `m` dead servers keeps one whose link loses packets, and no keeper sees a loss that only clients have. Of two such servers the address decides which is dropped, so they may swap during a rebuild. `can_do_without` counts an empty server as present.
- A keeper with no descriptors for another worker still lets a shard go before its successor has it.
- A late put of a keeper's word that it accepts a second secret can name its former one, and `reseal` then waits until that keeper restarts.
- With paused copies and a keeper of an earlier release, 2 of 35 rounds of faults stalled until the killed home restarted. That was not traced, so today's keepers may do it too.

## Room

- The servers' resident memory at 8+1 is 1.73 times the live bytes, against 1.58 in a much older build. The cause is unknown.
- Every berth is as large as the largest copy. The sum of the largest few would do.
- `usable_bytes` of the shard with the skewed index still goes by its keys, and not by that index. The cluster's figure multiplies the least shard's.
- The random seeds have no uneven shards near the capacity. Only the stories do.
- Speed: each reading of the extent tables has one READ of 16 bytes more for each neighbour's copy. It was not timed.
- `upgrade-of-an-overfull-cluster` takes no puts for 30 s after its deletes in about one run of twelve. It is untraced.
- A full shard does not sort its segments, so its split waits for deletes or a server.
- The limit on a shard that is to split takes its pieces to be alike.
- A client with over 1,024 waiting inserts, or over eight for each save of an unknown key, still has such saves refused.
- A loader that mixes old and new keys may have 1,024 accepted inserts wait for 3 s, which is longer than the gateway's timeout.
- One full cluster stored 1.37 times its `usable_bytes`. Five with six shards on small servers failed at `create`, for reasons that nobody read.
- With io_thread, a refused insert still holds back the shard's other writes.
- `find_too_few_homes` ignores the neighbours' berths, and a split's sample can miss a few large placed values.

## Little or never tried

- The exact triggers of the late latch and of a late failover, on real processes.
- `remove-server` while a member answers at a drained address.
- `upgrade` may miss an old program that reconnects, and two `upgrade --check` at once saw programs that were not there.
- Zones, `ready`, the alerts, and the packages and units.
- A real VMClock device, and a restored keeper with one.

## Gaps in the tests

- [36,000 fresh seeds](soak-of-0.5.md#the-rest-of-the-soak) ran before 0.5.0, and three made no progress. So more seeds are likely to find more.
- No story fails over with a tombstone of format 3 in the log, or kills a keeper in a rehash that stays one table.
- No script tries `tessera upgrade` beside forgotten old programs, since no level is left to raise. `lib/roll.py` of `209b6c9d` has the checks for the next one.
- Only the soak runs the tests of `no-backup-misses-damage-since-the-refill`, `interrupted-restore-spoils-a-later-rollback`, `up-refuses-after-a-failed-up`, `restore-hangs-after-a-second-power-cut` and `up-hangs-when-an-archiver-dies`.
- `backup-replaces-new-file`, which CI runs, has about 0.7 s to stop a backup.
- No test of CI shows that the value which a sync reads counts against `max_in_flight_mib`. In one run, 300 syncs of 1 MiB under a limit of 8 MiB peaked at 19 MiB.
- An independent test has only read `37cd895f`, `80946b00`, `ae59c557` and `4cd7fe50`, and none has seen `af0f1450` or `e99f378e`.
- [The rule of admission](one-admission.md) fails more requests in a storm than the rules before it, and misses its p99 on starved cores.
- Most stories have played only 50 seeds beyond CI's, so more that fail one seed in 100 are likely. `sim_test odds stories --from N` finds them.
- The mutant `words_tear` has no story, and its hunt needs about 400 seeds.
- With no keeper, `accept-loss` now stops before it stores an acceptance. So `accept-loss-stays-armed` and `lapsed-no-backup-stays-armed` no longer reach its lapse, which only two stories do.
- An independent test has only read `43690074`, `edb26137`, `bdbe3c95`, `7a3e9d81`, `35ad8a93`, `44230259`, `e35280fd`, `31ad4b06` and `56f62a03`, and none has seen `7d88883e`. Recorded loads under faults have run on them.
- The older rule of `hand_over_without_etcd` has no mutant.
- No independent test has aimed at `4c74d3d8` and `ecd003d9` (admission and indexes), `9975d08f` (flushes and stops), `c2b23f08` (handovers), `8b3908e7` (the replay), or `41b6226b`, `1e94ba81` and `df7d9d7b` (restores). Recorded loads under faults have run on them.
- On starved cores, `slow-tick-inserts-reach-their-deadline` and `drain-starves-a-ticking-game` fail more often than with 0.4.0. [The soak's entry](soak-of-0.5.md#the-two-regressions-are-open) has the runs and the suspects.
- A full batch waits for the replies to the last step, for up to 250 ms. Whether it should has not been measured.
- The soak's scripts had these unexpected results at `f87096f6`, with 16 running at once.
  - `rehashes-starve-moves` had 304,003 of 4 million puts refused as full. [Its file](bugs/rehashes-starve-moves.md) has the cause and the fix.
  - `busy-keeper-yields-in-a-failover` took 13.9 s in one transfer, and about 8 s in two more runs. It has also failed at `48b2b909` on a busy machine.
  - The open `one-place-fills-its-whole-group` showed its bug in only two runs of four.
- `versionless-put-is-seen` was traced to writes that share a record, and only the manual was changed.
