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
- Three give-ups of one shard within about 32 s, with etcd going back, can still strand a client (journal/bug-era-repeats.md).
- The value that a sync reads is not counted against `max_in_flight_mib`.
- A sync now reads its key's whole value: 1,000 syncs of 1 MiB values read 1,031 MiB.

## Restores and archivers

- `tessera up` takes a copy whose lines are both damaged for one that never had any, and goes on without it. It also skips a missing folder.
- A cold start, `up`, and a restore with `--prefix` or into a new cluster never check `archiver_dropped_at`.
- After `archive --off`, `accept-loss --no-backup` is not refused, and no ghosts are kept, so a refill might bring deleted keys back.
- `outdates_a_backup` goes by the archive's newest shard, so one that lags could replace a newer backup's keys.
- Failing fsyncs on a real file system.
- A power cut in a rolling upgrade, with new archivers and old keepers or clients, in a cluster that has been backed up (`Spec::refill`, tag 131).
- An archiver's `/health` is always 200.
- A second loss of blocks while the first is open can tear that time's transactions unnoticed.
- Whether a backup is newer than the archive goes by the clock of the backup's machine.
- A backup in parts leaves no note, so with an etcd from before a prefix was added, its old values of that prefix stay.
- In a cluster made with `--for-restore`, an archive that is restored before the backup makes the other keys absent (the manual gives the order).
- A keeper of 0.4.0 that gives up a loss neither keeps old clients out nor keeps ghosts.
- While given-up slots await a backup, no sync succeeds (in the manual).
- Streams that keepers of 0.4.0 began do not name their archiver. After a loss of everything, an old copy of the right folder passes while no archiver answers.
- The cut's search is bounded, but remains (journal/bug-cut-search-gives-up.md).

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
- The table of request kinds has no row for syncs.
- An update's function can see a pipelined value that is never applied. A sync of all keys may overtake a write that Python holds back.

## The gateway

- Valkey's own tests were not run again on Lua 5.1 or with atomic commands, so the counts in docs/gateway.md are from before.
- `TIME` can step back by milliseconds (now in the manual; not traced).
- lua.org's own list of 5.1.5's bugs could not be opened. Debian's changelogs and Valkey's patches were read.
- Only django-redis 5.2's script texts and redis-py 4.3 were tried.
- After `WAITAOF` has told of a loss, some repeats are neither refused nor confirmed, so a caller that loops applies them without end. That was seen for an `EVAL` that is repeated as `EVALSHA`, and after more than 1,024 unsynced writes. `SET` with `IFEQ` may do the same.
- A flush waits for earlier ones with no deadline, and only for those of its own gateway.
- A left-over watch across a gateway's stop is untried.

## Keepers

- A shard that etcd has as stranded (all copies were out) cannot resume by drafts if etcd then fails. From reading.
- A split's child is born only once a copy of the parent answers. While the parent is stranded, the child's keys answer "unavailable" and not "lost". From reading.
- While etcd is down, a parent's view keeps its child's first one, so a view that is nearly full may not fit a failover. From reading.
- The stories that vouch for a dead server since 2d1bf130 have no watching client, and still vouch. So do `exec-sent-again-loses-watch` and `Admin.AKeeperWhoseLogIsNotReadStillFailsOver`.
- Fresh seeds at 4db51347: about 2,400 ran (750 `changes`, 850 `losses`, 750 of any profile), far short of 100,000. `changes` 73000259 and 73000388 get no cluster time after the last crash; in the first, m racks took 4 of 7 servers (handed to snap). `losses` 74000759 and 74000772 exhaust the transaction checker's steps; with 40 million, the second passes and the first hits the simulator's watchdog, so it is undecided.
- No test of CI runs real processes with `--lease-ms 0`. One run of `chaos` for 20 s passed.
- `slow-clock-believes-a-snapshot` has a fix left to land: each open waits for a stamp to rise. Many stories and scripts open a client while no keeper runs, and need another set-up first.
- No test mixes programs of `285443c9` with those that set a chunk's flag or keep two receipts. That they work together comes from reading.
- After a lapse, a frame that the restored home lacks and that is damaged on the only other copy seems to be dropped in silence (`LogTransfer::mend`). This comes from reading.
- The mutant `etcd_votes` still also takes out the doubt of a view, since its extra vote would count for the absent too.
- If etcd falls silent between a keeper's last reading and its successor's claim, that shard has no keeper until etcd is back.
- `accept-loss` timed out on an overfull group of which half was paused.
- After an upgrade from 0.4.0, latches keep the old mask until a rehash. A log that shrinks during a split is untried.

## Room

- Every berth is as large as the largest copy. The sum of the largest few would do.
- `usable_bytes` of the shard with the skewed index still goes by its keys, and not by that index. The cluster's figure multiplies the least shard's.
- The random seeds have no uneven shards near the capacity. Only the stories do.
- Speed: each reading of the extent tables has one READ of 16 bytes more for each neighbour's copy. It was not timed.
- A slot that is repaired in place starts with 45 claims. A late release could fit if exactly 46 had piled up on it.
- A full shard does not sort its segments, so its split waits for deletes or a server.
- The limit on a shard that is to split takes its pieces to be alike.
- Just after a load, overwrites can start a needless growth of the index.
- With io_thread, a refused insert still holds back the shard's other writes.
- `find_too_few_homes` ignores the neighbours' berths, and a split's sample can miss a few large placed values.

## Little or never tried

- The exact triggers of the late latch and of a late failover, on real processes.
- `remove-server` while a member answers at a drained address, and keepers of 0.3.1 with wrong clocks.
- `upgrade` may miss an old program that reconnects, and two `upgrade --check` at once saw programs that were not there.
- Zones, `ready`, the alerts, and the packages and units.

## Gaps in the tests

- Only the soak runs the test of `cmake-subproject`.
- Only about 2,400 fresh seeds have run on the present code. Two of the `losses` profile exhausted the checker of transactions, and one of those stayed undecided with more steps.
- These tests ask for less than before: a mutant's story gets up to 200 seeds, the audit skips a view whose standby is fenced, `keys_of` accepts a key whose fate was lost even with no accepted loss, `hasty-clients-mset-undoes-a-later-write` runs on a quiet machine, `ARestoredKeeperDrawsTheSameMarks` repeats one mark, the expected failure of `OneServerIsOfferedFarMoreThanItCanTake` also accepts a slow request, `TheHomeGoesBackToBeforeTheChildHadItsLog` no longer kills just after the birth, and `Unsynced` no longer checks that one repeat clears a plain write.
- No independent test has tried `3f9958df` to `28562c66` (the libraries), `3eec3dce` (clocks), `3945f56e` to `518435d1` and `d5027d23` (restores), `7a3279d7` (`up`), `794514bf` (`accept-loss`), `bb7a9796`, `e81ce640` and `007443c3` (the gateway), a restore's last wait, the last change of `Resizer::give_up`, or the testimony to several lapses. `10b45fcf` and `4850be78` (room) have had little.
- `second-lapse-voids-a-gateways-watch` sometimes misses its fault, and then gives no verdict.
- The statistical scripts `put-back-after-a-gap-is-too-old` and `rehashes-starve-moves` have passed one and three runs.
- `versionless-put-is-seen` was traced to writes that share a record, and only the manual was changed.
