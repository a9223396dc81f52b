# Leads

None of these has been fixed or ruled out. Unless a line says otherwise, it comes from reading, and has no test.

## Seen once

- On code with the gateway's `MULTI` of several keys, which was backed out, an acknowledged one was on two of its three keys during a split. About 38 million recorded requests with 200 splits did not repeat it.
- In one record a key vanished across a failover. A slow transaction's put with a past expiry seems to explain it.
- After two power cuts and an old etcd, a client stayed unavailable for 100 s. `era-repeats` may have been the cause.
- In a cluster with keepers of both releases, one of 0.4.0 falsely said that etcd had lost data, and a `split` failed. Three such runs had untraced stalls.
- `overwrites-stall-after-a-crash-when-nearly-full` had five puts refused as busy on a starved machine.

## Transactions in the archive

- A stream whose base was made by the last release has no note of the hash's seed until its next base, so a restore from it still undoes an intent whose fate is lost.
- A refill cannot tell old copies of the folders from the folders while no archiver answers.
- Status does not count keys whose intent's fate is lost.

## Syncs and losses

- An unsynced delete from before `accept-loss` can still be undone by a refill, by a shared fingerprint or in a full shard.
- Three give-ups of one shard within about 32 s, with etcd going back, can still strand a client (journal/bugs/era-repeats.md).
- A sync now reads its key's whole value: 1,000 syncs of 1 MiB values read 1,031 MiB.

## Restores and archivers

- `up` and a restore into a new cluster have no etcd that could know of a dropped archiver.
- Failing fsyncs on a real file system.
- A power cut in a rolling upgrade, with new archivers and old keepers or clients, in a cluster that has been backed up (`Spec::refill`, tag 131).
- An archiver's `/health` is always 200.
- A second loss of blocks while the first is open can tear that time's transactions unnoticed.
- Backups of 0.4.0 are dated by their machine's clock. One that is ahead can keep a later archive out of a new cluster.
- A keeper of 0.4.0 that gives up a loss neither keeps old clients out nor keeps ghosts.
- While given-up slots await a backup, no sync succeeds (in the manual).
- Streams that keepers of 0.4.0 began do not name their archiver. After a loss of everything, an old copy of the right folder passes while no archiver answers.
- The cut's search is bounded, but remains (journal/bugs/cut-search-gives-up.md).
- In a new cluster, an archive that is restored before a newer backup keeps that backup's values of its prefixes out (the manual gives the order).
- If a prefix is added while keys await their backup, a power cut can tear an unsynced transaction across the old and the new prefixes.
- A restore that is run again while keepers still clear a settled loss makes the archive look awaited.
- A cold start's own last wait may hang if the servers restart.
- `create --for-restore` in a folder of `up` leaves its link at the old cluster.
- If a backup's restore without `--keep-existing` is interrupted in its last wait and not repeated with `--overwrite`, the next whole `--overwrite` of that backup counts as the repeat. It leaves the archived keys out once, and says so.
- The simulator does not run the commands' choice between a backup and the archive.
- The folder of an unmounted disk counts as a copy once keepers have begun a base in it.
- With an etcd and a backup from before the archive, the archive's restore does not notice a backup's restore that is still checking its file. That one can bring back deleted keys, or keep synced ones out.
- A restore of the archive with `--part`, `--prefix` or `--key` skips `share_of_refill`. In a new cluster, the values of a backup from before the archive may then win over synced writes.
- `adds_ids` takes a newer backup to contain every archived order. One that was rolled back while the archivers were out may get its request id back.
- A cold start applies no `Share`, so only `has_kept_up` keeps it from loading a prefix that was just dropped.
- `up` makes the archivers' folders with the default mode.

## The libraries

- A transaction cannot commit on a value that is always renewed for less time than one attempt takes. From reading.
- A restore or an accepted loss drops a lease's remembered token, so the next one rests on the cluster's time alone.
- A transaction allows 3 ms for another client's clock being ahead. One that is further ahead and still fits its readings, over a slow link, can split an expiry.
- `accept-loss` does not wait for a shard that takes no writes. A commit's publish that is already on its way to such a shard can land before a keeper returns.
- A scan does not settle its client's unknown write.
- Snapshots of different lists of busy keys still take turns, and a crowd of them may time out. Untried.
- A write that is held up after it has logged its record loses that part of its life, and a commit may lose a quarter.
- While a shard takes no writes, a get still reads past an intent that is over 3 s old, whose commit may land after a tested value's expiry.
- A cancelled addition of `AsyncClient` that then ends as not applied is dropped.
- Large gets of all groups share one line for memory.
- The table of request kinds tests a sync only for its deadline and its one result, and has no cells for memory or the I/O thread.
- A transaction's unlocked reads, and any read at level 3, can still chase a key that keeps expiring.
- An idle client's transaction may get no limit for its commit, so that gets wait for a keeper. `read_in_turn` may stall if the last keeper dies during its write.
- Requests that are split off a plan after a hidden fate count as in doubt. Nobody has counted the unknown outcomes that this adds in a failover.
- A restore's plan that is made again after its fate was hidden does not end behind an expiry.

## The gateway

- Valkey's own tests were not run again on Lua 5.1 or with atomic commands, so the counts in docs/gateway.md are from before.
- `TIME` can step back by milliseconds (now in the manual; not traced).
- lua.org's own list of 5.1.5's bugs could not be opened. Debian's changelogs and Valkey's patches were read.
- Only django-redis 5.2's script texts and redis-py 4.3 were tried.
- A left-over watch across a gateway's stop is untried.
- A write that the gateway reads late is dated back. That ended a loaded case of an `EVAL` and an `EXEC` undoing later writes, but has no test.
- Writes of one key that each take over 50 ms for their size take turns, and may pile up.
- The gateway's own load stretches the time after which a write counts as slow, on a crowded key.
- A stopping gateway can hold the last command of a client with unread replies for a second, in which it may time out and send it again.
- After `WAITAOF` has told of a loss, a lost `INCR` may get a first `DEL` of its key refused on that connection.
- A flush, an `EXPIRE` with a past time or a `SET` with `XX` still passes for the repeat of an equal one, although a program could take the reply of the last two for a claim.

## Keepers

- A split's child is born only once a copy of the parent answers. While the parent is stranded, the child's keys answer "unavailable" and not "lost". From reading.
- While etcd is down, a parent's view keeps its child's first one, so a view that is nearly full may not fit a failover. From reading.
- No test of CI runs real processes with `--lease-ms 0`. One run of `chaos` for 20 s passed.
- `slow-clock-believes-a-snapshot` has [a fix that is built and not finished](bugs/slow-clock-believes-a-snapshot.md).
- No test mixes programs of `285443c9` with those that set a chunk's flag or keep two receipts. That they work together comes from reading.
- The mutant `etcd_votes` still also takes out the doubt of a view, since its extra vote would count for the absent too.
- `accept-loss` timed out on an overfull group of which half was paused.
- After an upgrade from 0.4.0, latches keep the old mask until a rehash. A log that shrinks during a split is untried.
- A group that lists `m` dead servers keeps one whose link loses packets, and no keeper sees a loss that only clients have. Of two such servers the address decides which is dropped, so they may swap during a rebuild. `can_do_without` counts an empty server as present.
- A keeper with no descriptors for another worker still lets a shard go before its successor has it.
- With one keeper of 0.4.0, 5 of 31 rounds of faults stalled until etcd returned. With paused copies, 2 of 35 stalled until the killed home restarted. Neither was traced.
- `scrub` may still exit with 0 beside a lost key, if an earlier replay's count is pending or no standby is complete.
- Other callers of `Round::write` may free their bytes before the round ends, as in `split-sends-freed-receipts`.

## Room

- Every berth is as large as the largest copy. The sum of the largest few would do.
- `usable_bytes` of the shard with the skewed index still goes by its keys, and not by that index. The cluster's figure multiplies the least shard's.
- The random seeds have no uneven shards near the capacity. Only the stories do.
- Speed: each reading of the extent tables has one READ of 16 bytes more for each neighbour's copy. It was not timed.
- A slot that is repaired in place starts with 45 claims. A late release could fit if exactly 46 had piled up on it.
- A full shard does not sort its segments, so its split waits for deletes or a server.
- The limit on a shard that is to split takes its pieces to be alike.
- A client with over 1,024 waiting inserts, or over eight for each save of an unknown key, still has such saves refused.
- A loader that mixes old and new keys may have 1,024 accepted inserts wait for 3 s, which is longer than the gateway's timeout.
- One full cluster stored 1.37 times its `usable_bytes`. Five with six shards on small servers failed at `create`, for reasons that nobody read.
- With io_thread, a refused insert still holds back the shard's other writes.
- `find_too_few_homes` ignores the neighbours' berths, and a split's sample can miss a few large placed values.

## Little or never tried

- The exact triggers of the late latch and of a late failover, on real processes.
- `remove-server` while a member answers at a drained address, and keepers of 0.3.1 with wrong clocks.
- `upgrade` may miss an old program that reconnects, and two `upgrade --check` at once saw programs that were not there.
- Zones, `ready`, the alerts, and the packages and units.

## Gaps in the tests

- Only the soak runs the tests of `no-backup-misses-damage-since-the-refill`, `interrupted-restore-spoils-a-later-rollback`, `up-refuses-after-a-failed-up`, `restore-hangs-after-a-second-power-cut` and `up-hangs-when-an-archiver-dies`.
- 60,000 fresh seeds ran at `1b1f6bc5`, and seven failed. One of those is mended. So more seeds are likely to find more.
- `GatewayOnCluster.StaysWithinItsMemoryWhenReadersTurnFromSmallValuesToTheLargest` got no value in 3 of 24 runs with four copies on three cores. It is untraced.
- `backup-replaces-new-file`, which CI runs, has about 0.7 s to stop a backup.
- No test of CI shows that the value which a sync reads counts against `max_in_flight_mib`. In one run, 300 syncs of 1 MiB under a limit of 8 MiB peaked at 19 MiB.
- An independent test has only read `37cd895f`, `80946b00`, `ae59c557` and `4cd7fe50`, and none has seen `af0f1450` or `e99f378e`.
- The older rule of `hand_over_without_etcd` has no mutant.
- No independent test has aimed at `4c74d3d8` and `ecd003d9` (admission and indexes), `9975d08f` (flushes and stops), `c2b23f08` (handovers), `8b3908e7` (the replay), or `41b6226b`, `1e94ba81` and `df7d9d7b` (restores). Recorded loads under faults have run on them.
- About fifteen stories catch their mutants in only a third to two thirds of their seeds. `SlotsDriftAwayFromTheirAnchors` misses its probe in 6 of 60 seeds, and `TheIndexFillsToItsLastSlots` fails in 2 of 60. CI runs none of those eight.
- The soak's scripts had these unexpected results at `f87096f6`, with 16 running at once.
  - `rehashes-starve-moves` had 304,003 of 4 million puts refused as full. [Its file](bugs/rehashes-starve-moves.md) has the cause.
  - `busy-keeper-yields-in-a-failover` took 13.9 s in one transfer, and about 8 s in two more runs. It has also failed at `48b2b909` on a busy machine.
  - The open `one-place-fills-its-whole-group` showed its bug in only two runs of four.
- `versionless-put-is-seen` was traced to writes that share a record, and only the manual was changed.
