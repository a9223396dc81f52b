# Leads that were tried

## The problem

[The leads](leads.md) had grown to about a hundred, and nobody knew which of them lose data or answer wrongly. Each that might was read against the code, or tried. A lead was struck only if it was fixed, breaks no promise, or needs programs that are no longer supported. Unless a row names a test, its verdict comes from reading.

## The transaction on two of three keys

It was seen once, at about `a194c43f`, and the records are gone. It is still unexplained, so it stays among the leads.

| try | result |
|---|---|
| The story `ShardsSplitUnderTrades`. Three clients add to three counters at once, in batches and functions, and read them. At a random step of a split, a copy or a keeper dies, or a client dies, pauses or loses a connection. | No wrong answer in 200 seeds of its final form, or in 2,000 seeds of variants with other codes, logs and folding. One of those ended on a refusal as busy, which the story now allows. |
| The same story with the mutants `row_stays_with_parent` and `split_without_log` | Each failed all of 10 seeds, and in one seed each with a trade on two of three keys. So the story can see this fault. |
| Real processes, with four clients of the library, while 2 shards split into up to 16. A home or a keeper was killed in half of 18 runs. | No wrong answer in 7.2 million transactions through 224 splits. No request failed. The gateway had no part in this. |

Reading found no way either. A write that is acknowledged has been published before the seal, a row chooses its shard again whenever the owners change, and a decision goes only after every finish has succeeded.

| fix since then | whether it explains the sighting |
|---|---|
| The late latch in a child's chunk table | No. That code had the fix, and the bug loses a shard openly. |
| The freed receipts of a split | Unlikely. It made a keeper drop servers, which changes no key. |
| [A put that applied twice](bugs/interrupted-failover-applies-a-put-twice.md) | No. It needs an interrupted failover, and it repeats a write. |
| The gateway's merged pipelines, from `c698cd1a` until `de45e006` | Perhaps. A stalled run of a client that had left could overwrite a newer acknowledged write, and a split stalls writes. Nobody knows whether that load had such clients. |
| Folds that skipped dead frames (`73c6072c`) | No fault was found in them, and they were backed out too. |

## Fixed

| lead | fix |
|---|---|
| A late release fits a slot that was repaired in place. | [late-release-fits-a-repaired-slot](bugs/late-release-fits-a-repaired-slot.md) |
| `accept-loss` does not wait for a shard that has stopped. | [commit-lands-on-a-stopped-shard](bugs/commit-lands-on-a-stopped-shard.md) |
| A clock that is over 3 ms ahead splits two keys with one expiry. | [horizons-in-transactions](horizons-in-transactions.md) |
| A second loss of blocks tears transactions unnoticed. | The view lists a gap, and the refill then demands `--allow-torn` ([ended-streams](ended-streams.md)). |
| A prefix that is added while keys await their backup lets a power cut tear a transaction. | [trade-spans-a-refill](bugs/trade-spans-a-refill.md) |
| `create --for-restore` in a folder of `up` leaves its link at the old cluster. | [up-takes-an-earlier-clusters-archive](bugs/up-takes-an-earlier-clusters-archive.md) |
| A restore drops a lease's last token. | [restore-repeats-a-lease-token](bugs/restore-repeats-a-lease-token.md) |
| With no writes, a get reads past an old intent. | [get-passes-a-held-up-commit](bugs/get-passes-a-held-up-commit.md) |
| `scrub` exits with 0 beside a lost key. | [scrub-passes-unchecked-slots](bugs/scrub-passes-unchecked-slots.md) |
| A refill cannot tell old copies of the folders from the folders. | [old-copy-refills-old-values](bugs/old-copy-refills-old-values.md). For a lost index or a new cluster nothing is left to compare with, which the manual states as a limit. |
| Failing fsyncs on a real file system. | [restart-confirms-a-failed-fsync](bugs/restart-confirms-a-failed-fsync.md) |
| The folder of an unmounted disk counts as a copy. | [archivers-folder](archivers-folder.md) |
| `up` makes the archivers' folders with the default mode. | They now have the mode 0700. |
| In a new cluster, an archive that is restored first keeps a newer backup's values out. | [One restore](one-restore.md) refuses the archive alone there. |
| A restore that is run again makes the archive look awaited. | It reads etcd's spec, and then only waits for the keepers. |
| A cold start's last wait may hang. | It is the restore's wait, which gives up after 30 s. |
| A later `--overwrite` counts as the repeat of an interrupted restore. | That note in etcd is gone. |
| No test runs the choice between a backup and the archive. | `restore_plan_test.cpp` runs it through every order. |
| With an old etcd, the archive's restore does not notice a backup's. | A backup alone is refused. |
| A restore of a part of the archive, or a cold start, skips the choice of sources. | Both follow the one plan, or are refused. |
| A watch is left over as a gateway stops. | A client that reconnected sent its transaction again unguarded. The gateway now waits (`Stopping.LetsAnExecThatHasFailedBeSentAgainUnderItsWatch`). |
| A `SET` with `XX`, or an `EXPIRE` with a past time, passes for the repeat of an equal one. | Both count as claims (`EveryCommand.IsNotConfirmedAfterALossUnlessItHasBeenRepeated`). A flush's reply claims nothing. |

## No loss or wrong answer

| lead | reason |
|---|---|
| In one record a key vanished across a failover. | The record had a slow transaction's put whose expiry had passed, and such a put deletes its key. The record is gone, so this was not tried again. |
| A scan does not settle its client's unknown write. | That is true. The third promise names only a get or a write of the key, and a scan names no key. |
| A write that is held up loses a part of its life. | Its life still begins between the request's start and its answer. |
| A cancelled addition of `AsyncClient` that ends as not applied is dropped. | That is true. A cancelled write may or may not be applied, and it counts at most once. Only an addition that the library has answered as unknown is completed by the next one. |
| A restore's repeated plan does not end behind an expiry. | Only the restore's own later write of that key sees the value, and it would have done so just before the expiry too. |
| Other callers of `Round::write` may free their bytes too soon. | A round copies what is under 1 KiB. Every caller was read, and each keeps its larger bytes until the round has ended. `SegmentTable::write_to` frees its entries early, but those have at most 208 bytes. |
| Latches keep an old mask until a rehash, and a log that shrinks during a split is untried. | Only older clients can take such a latch. The story `ShardsSplitUnderTrades` passed 1,000 seeds on a log that may be resized, but nobody counted how many of those shrank one. |
| A refill can undo an unsynced delete from before `accept-loss`. | The key gets its last archived value, and the delete's sync ends as unknown. That is what is promised for an unsynced write. |
| `slow-clock-believes-a-snapshot` has an unfinished fix. | A memory server now ends itself when its hypervisor reports a restore. Where none is reported, the bug stays among the README's known issues. |
| While a prefix is being added, the backup can undo a synced delete. | A sync needs a line with its stream, and a line joins only streams of the same prefixes (the mutant `line_mixes_prefixes`). |
| A stopping gateway holds a client's last command. | Clients that gave up after 80 to 900 ms and sent an `INCR` to another gateway had it applied once. One that shut its socket after 30 ms had it applied twice, which is the manual's resend without `ONCE`. |
| After a loss, a lost `INCR` gets a first `DEL` refused. | The reply is "not applied", which is true. |

## Only with programs older than `209b6c9d`

- A keeper of an earlier release falsely said that etcd had lost data, and such runs stalled.
- A stream whose base an earlier release made has no note of the hash's seed.
- A power cut in a rolling upgrade meets old keepers or clients.
- An earlier keeper that gives up a loss keeps no ghosts.
- No test mixes programs of `285443c9` with later ones.
