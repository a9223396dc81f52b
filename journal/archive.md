# The archive

## The problem

In a trial of a studio's load, a power cut and the manual's restore lost 5,726 of 8,362 acknowledged purchases. The only way back was a backup, which is a scan. The plan was to let keepers write one stream of changes to processes with disks, so that clients and memory servers stay as they are.

## Models

`tests/model` searches two models exhaustively. Each fails without any one of its rules.

| model | covers | states | rules |
|---|---|---|---|
| The pass and the sync | Deletes, a reused slot, moves of parts, expiry with no frame, replays and a deposed keeper. | 2,882,634 with one fault, in 4 s. 7,731,782 with two, which was run once. | 9 |
| Gaps | Streams that end, new keepers, and disks that are empty or old. | 442,898 | 7 |

They were larger at first. With several chunks open at once, or with three writes and any snapshot, they had not ended after 30 and 60 s. The pass's model takes a lookup as one step, and the gaps' model takes a commit as one, so drafts and an old etcd are left to the simulator.

## Decisions

**The pass reads the home, and not a standby.** The home gets a frame and its fill ahead of the publish, on one connection, and a chunk that is closed there publishes nothing more. So one server's order proves everything. A standby would spare the busiest server, and was not tried.

**A tombstone always needs a lookup.** A new keeper may read a tombstone whose key has been inserted again from a chunk that is already free.

**Each archiver has its own stream.** With one stream for both, a dead disk would have let the good one go stale too. The pass and the entries are shared, and only headers and bases differ.

**Two thresholds, where the plan had one.** The plan declared a gap when the log filled. But folding waits only so that the *next* keeper can go on. So a late stream is first taken off the view's list, and its batches wait in the keeper's memory. An archiver can then restart with no new base, unless the keeper changes meanwhile.

The first rule took a stream off the list as soon as a quarter of the log waited for it. A story showed a stream that had to begin again after a failover and a new keeper. A new epoch reads the whole log again, which is often more than a quarter, so a healthy archiver could be unlisted at every failover or rehash. The quarter must now have waited for 100 ms.

**The list is in the view, and not in a word on the copies.** A view has one history through an old etcd and lapses, and a draft can change it while etcd is down. A word would have needed all those arguments again. The price is that folding waits for a dead archiver while the view cannot change at all, as in `growth-waits-behind-a-failed-edit`.

**A new base comes from the cluster, and not from merging files.** It reuses the scan that a first base needs anyway, within the same stream, so syncs go on. It costs the servers a read of the whole shard, kept or not, each time that the files double. Merging on the archiver would cost them nothing, and restores to a point in time will want it.

**A sync is a request of its own.** A flag on writes would have grown `tessera_request`, and a reader must be able to sync too. The price is that a sync does not know its write, which an accepted loss may have undone. At first only each key's first sync after a loss failed, much as `fsync` reports an error once. But of two threads that had written one key, the second was then told that its lost write was saved. Counting the writes would not help, since a retry can use up another thread's failure. So every sync of that shard now fails until the client is replaced, and a store that replaces another inherits the count of losses. A sync that named its write's request id would spare the new client. A seed showed that this also strikes a client that opens after the loss, if its first view is an older one. It cannot tell, so that stays.

**The head of a file records the synced length.** Without it, damage in the middle looks like a torn end, and a restore would silently give old values. It is written after the sync, and so costs no second one. Damage to the very last batches before a power cut still looks torn. A restore from both folders then takes [the longer copy](bugs/damaged-archive-end-looks-torn.md).

## What a review found

Reading the code showed four more ways for a sync to succeed while a restore lacked the write.

| flaw | fix |
|---|---|
| `last_batch` rose only while all archivers answered, so a disk that went back while the other was dead was resumed with a gap. | It is now the last pass whose changes may be folded, and every copy has it first. That holds for every stream, so one word is enough. A fold waits up to a pass and a round trip longer. |
| The batches of one pass shared a number, so a disk with only the first seemed to have all. | Only the last bears it. |
| A draft that was stored late could list a stream that folding had left behind. | It keeps only the streams that the stored view lists too. The others get a new base. The test calls `with_draft`, and does not stage the race. |
| A failover could apply an abandoned record after its sync. | The sync first has the key tidied. |

The model of gaps has not been changed to match. A new copy at first got `last_batch` at the streamer's first step in its epoch, and now gets it in the failover. That step nearly always came before the copy was complete, so the story checks the word itself in every view.
Looking for that gap showed two wider ones. A damaged word counted as zero. And only the home knew `begun`, so a keeper with a slower clock could go on with lower numbers, and an old disk then passed for a new one. Both now lead to a new base.

## Measurements

These are first figures, from a build without link-time optimization, on 8 cores of a busy machine, over plain loopback. Each run is `tessera bench --keys 300000 --seconds 8` on eight servers at 6+1, from `tessera up` with or without `--archive`, in turns. Beside it, one Python client put and synced a key about 45 times a second. No answer was wrong and none failed.

| | nothing archived | every key archived | one archiver stopped |
|---|---|---|---|
| CPU-seconds in all | 12.0, 14.3, 13.0 | 19.4, 18.3, 20.2 | 21.5 |
| of the keepers | 0.7 in each | 4.0, 3.7, 4.0 | 4.3 |
| of the archivers | | 2.2, 2.1, 2.3 | 1.9 |
| p99 of the load, in ms | 1.7, 3.3, 2.2 | 3.6, 2.8, 4.2 | 6.9 |
| its longest wait, in ms | 10, 28, 16 | 21, 36, 28 | 31 |
| a put and its sync, in ms | | median 7; p99 of 19, 17, 20 | |

So a sync meets its target of 25 ms. **Archiving every key adds 47% to the CPU time, and the target is 25%.** With nothing archived the keeper sends no further message, but that was not timed against the earlier build.

In one run with encryption and a server killed under load, every process was then killed. `accept-loss` and a restore of 200,001 keys, which took 2.6 s, gave the same scan as before, and so did a later `up --archive`.

## Later decisions

Transactions and backups have [their](a-cut-with-no-waiting.md) [own](a-backup-at-one-instant.md) entries.

**A sync takes a loss mark.** Naming the write's request id would have needed a read of the key, and the gateway's writes have none. The simulator's healing had been made to open up to twenty clients, because one that opened with an old view took a loss for news.
Counting a loss as news only for a shard that the client had used was wrong, since a sync covers the writes of other clients too. Losses now count from the open, and the healing repeats its syncs with the new mark.

**An archiver makes the cold start, and not a keeper.** It has the files on its own disk. Two archivers have different cuts, which must never be mixed, so all must answer and only the one with the latest line acts.

**The past is kept as whole files.** Nothing is merged on the archiver. A file goes when the base after it is older than the retention.

**Only a pass's batch can be repaired from the other copy**, since each archiver has its own bases. Other damage leads to a new base.

## Later measurements

These are from `benchmarks/archive.py`, on cores that were shared with other work, at a load of 50 to 100. A profile of the keepers and archivers had context switches on top, so a pass costs much the same however little it finds.
The keeper now looks at one flag, and passes only for a sync or a fold, or after 45 ms. Its maps also take their memory from an arena, which was not timed by itself.

| CPU-seconds, side by side | nothing archived | every key | of the keepers | of the archivers |
|---|---|---|---|---|
| A pass every 12 ms | 22.1, 21.0, 20.7 | 31.6, 35.8, 31.0 | 5.9, 6.6, 6.0 | 3.2, 3.6, 3.1 |
| Passes on demand | 22.4, 19.2, 20.4 | 28.3, 28.8, 29.4 | 4.3, 4.4, 5.0 | 2.3, 2.0, 2.1 |

That is 54% and then 40% more, **and still misses the target of 25%**. A sync's p99 could not be judged there, since a plain put's was 14 to 90 ms.

`power-cuts-under-trades` passed three runs of 34 cuts, with 4,538 synced trades. Each cut was over within 7 s. A fourth run ended after 19, when its library was rebuilt under it.

A restore of 1.5 million keys of 1,200 bytes with four threads took 5.4 to 13.9 s in six runs, which is 110,000 to 280,000 keys a second. **The target is 2 million.** It has not been profiled, and nothing says that it would scale so far.

## Removing a large file

The last close of a removed file frees its blocks, and `FolderDisk::remove` did that under a lock which every shard's sync needs. A thread now closes it. In three alternating runs with a file of 500 MiB, the removal took 101 to 120 ms before, and 0.1 ms after. The first sync after it took 8 to 12 ms either way.
The room comes back that much later, so a full disk may refuse one more batch, which the keeper sends again. The gain in a sync's p99 was not measured.

## What is left

| piece | what |
|---|---|
| A split | Both halves begin new bases, and syncs wait for those. A child could go on from its parent's files. |
| A restore by address | It asks for each batch twice or more, and reads every shard even for one key. The archiver could search its own files. |
| A cold start on several machines | One archiver loads all shards. |
| Files from before a loss | They are never removed. |
| Two addresses of one archiver | They are recognized as one only if it answers when they are chosen. |
| Speed | Folding reads the frames again that a pass has read. A base reads values that are not kept. |
