# The pages of large collections

A collection in one value took 4,500 writes a second at 10,000 fields, and ended at 1 MiB. [An earlier entry](collections.md#pages) chose levels of pages that never change, with signed counts for exact ranks, and modelled their rules. This one says what building them changed.

## What differs from the first design

| first design | built | why |
|---|---|---|
| A life's id and a floor, which a sweeper raises | A merge first writes a **claim** with its level's random id into the head. | It does the work of rules 2, 4 and 7 of the model. A sweep then only reads the head, and eight gateways do not all merge the same levels. It costs one more update, which shares a record with users' writes or with the last merge's end. |
| Names in the order of their bytes | In the order of a hash | A cursor of 53 bits can then name a place that no removal shifts, so `HSCAN` misses nothing. Comparisons are of integers. |
| An entry counts plus or minus one | It may also count zero. | Overwriting a field would otherwise store its old value again. |
| Lists by position | By labels that leave room between them | `LINSERT` and `LREM` then shift nothing, and a list is one more index. |
| A trimming mark for queues | A floor and a ceiling for the keys' numbers | A pop starts its walk there. Past 128 removals in a row, it searches by rank instead. |
| A command turns a whole head into a paged one. | The background does. | Only the library then knows the threshold, the level and what is archived. |

## Commands that miss a page

Commands are functions that run inside a plan, a transaction or Lua, so they cannot wait. Coroutines would have had to reach through all three. Instead a miss is noted in the cache, and the library discards that run whatever it returned. So a script cannot catch a miss, and the gateway's writes needed no change. The key's later writes wait in the line that intents already use.
A read stays with the head that it has, and reads it again only if a page has gone. Under a busy writer each new head names a new level, so a reader that always began again might never end.

## Orphans

| option | why not, or what it costs |
|---|---|
| Pages that expire unless they are renewed | Renewing rewrites them all, and a backup would lose them. |
| A catalogue of levels | A restore of one key would have to merge into it. |
| One marker page for each level | A stalled merge can write pages after the sweep has taken its marker. |
| **Each keeper remembers the pages that it moves** | It takes 4 bytes a page, and one get of each head every 15 s. A segment with pages is read again every 15 minutes, for a keeper that has forgotten. |

A restore was the hard case, since its parts may write a page hours before the head. New ids would break a refill of some lost pages. Heads first would not hold across machines. So a restored page carries a time, and a sweep deletes by an update that looks at it. A restore that takes over a day can lose pages, which then answer "lost".

`restore --at` takes each shard at its own moment, so a head may be a second ahead of its pages or behind them. An archived collection therefore does not begin to have pages. One that had them first follows the model's rules for syncs.

## `RENAME`

Pages bear their collection's name, so that a prefix chooses them for the archive or a restore. Leaving them under the old name would need a forwarding record for the sweeps, and a restore of the new name would miss them. So the transaction copies them, which took 0.33 s for a million members. Up to 1 MiB it makes a whole head instead.
The copies get new ids and belong to that one transaction. With the old ids, renaming a key back could meet the sweep of its former pages.

## Speed

The first version copied the head for each command, as a whole head does. A plan of 800 pipelined `ZINCRBY`s grew it to over 100 KB, and copying and page faults took about half of the gateway's time: 53 µs a command. A plan now parks the changes beside a short head (`src/collection/parking.h`). That, a smaller table of pages and a guessed start for searches together gave 25 µs. Both runs were on a machine with a load average over 75.

A rank then spent two thirds of its time on cache misses, one level after the other. Going down all trees side by side with prefetches, and merging a level of up to twice the newer ones' size, together took it from 12 to 7.2 µs. They were not timed apart. `ZINCRBY` stayed at 19 to 21 µs, with a flat profile: the gateway's request for each command, the planner, allocation, and merges.

These are thousands a second at a million entries, with 50 connections and two gateway threads. Everything shared four cores of a machine with a load average near 80. Each cell has Valkey 9.1 first, and both of two runs.

| command | no pipeline | pipelines of 16 |
|---|---|---|
| `ZADD` | 44–48; 17–22 | 98–117; 45–50 |
| `ZINCRBY` | 42–56; 21–23 | 147–167; 49–50 |
| `ZRANK` | 50–51; 37–41 | 163–166; 190–209 |
| the top 100 | 20–21; 14–15 | 27–28; 24–25 |
| `HSET` | 53–60; 17–28 | 272–356; 62–66 |
| `HGET` | 58–75; 39–42 | 333–339; 152–275 |
| `RPUSH` | 76–92; 25–34 | 364–556; 69–76 |
| `LPOP` | 53–78; 18–31 | 362–437; 57–66 |

**So the goals of twice Valkey with pipelines, and level without, are missed.** The prototype ran a batch of commands in one update and kept its head decoded, and had no gateway's rules to pass. That is the next thing to try. The p99 of lone `ZINCRBY`s was 3.8 ms in one run, and 7.8 and 8.2 in two before the last change.

A hash of 10,000 rooms through eight gateways took 9,900 to 11,900 writes a second in four runs, with a p99 of 38 to 57 ms. A hash of ten fields took 14,600, so the writers' turns are the limit. Twelve new Python clients' first ranks among 30 million members took 0.87 to 3.0 ms, with a median of 1.4. That board took 1.3 GiB. While it was filled with a cache of 256 MiB, one `ZADD` of 4,000 members at ten million was refused for its pages, so the rest had 6 GB.
A queue of a million took ten rounds of a million pushes and a million pops, pipelined through one gateway thread. Pops ran at 73 to 122 thousand a second: 86 in the first round, 116 in the ninth and 73 in the tenth, on a machine whose load varied. It ended at 99 MiB.

## What an independent test found

It saw no wrong answer under faults and power cuts. These faults are mended:

- A backup succeeded with a head whose pages were lost, and a scan failed without naming the key.
- `restore --keep-existing` wrote the pages of keys that it kept, and filled a cluster that had been 61% full. It now settles each key when it first meets it. If the parts of a restore settle one differently, because it is deleted between them, it answers "lost".
- Restored pages outlasted a deleted head for a day, and those of a refused `RENAME` for a quarter of an hour.
- A member of 600 KB could be added, but not removed.

After a loss, a head could also [outlast its pages](bugs/head-outlasts-its-pages.md).

## A full cluster

Removals from pages lengthen the head, and a full cluster takes no merge, so they stop after 1 MiB (`AFullClusterTakesRemovalsBeyondAHeadsLimit`). Letting those merges through would write up to a copy of the collection into the room that folding needs, and deletes would stop with it.
The cure for pops is a level that can lose its first or last leaves, with the sum of their marks kept in the head. That changes the format and the index, and is not built.

## Where they meet other features

The head is a value, so [the rows for collections](collections.md#where-they-meet-other-features) hold for it. These are the rest.

| it meets | enforced by | test |
|---|---|---|
| A failover | A page's put and a merge's steps are ordinary writes, and are safe to repeat. | `ABoardKeepsEachIncrementThroughAFailover` |
| Its client's death or pause | the claim, and `Orphans` | `AMergingClientDies`, `AMergeStallsBesideASweep`, `AMergeOutlastsItsClaim` |
| An unknown outcome, a request id | `Planner::judge_run` discards a run before it spends or declines an id. | that failover story, `EachKindOfRequestFetchesWhatItLacks` |
| The client's other requests | `Transactions::hold` | the four `APaged…AnswersAsAWholeOne`, `AMissingPageIsLost` |
| An intent | A merge's update waits like any write. Steps that read run before the commit. | the same stories |
| Expiry, a wrong clock | Only the head expires. A claim's time serves only for progress. | `AnExpiredBoardLeavesNoPage`. No wrong clock was tried. |
| A delete and a new life | The claim goes with the head. | `PagesAgainstRedis`, `AreCopiedForARenameAndThenLiveApart`, `ASweepMeetsThePagesOfARename` |
| Folding, cleaning, a rehash, a split | Pages are keys. | Folding in every story. The others were not tried. |
| The archive, a power cut | `PageHost::sync`, `Merges::is_due` | `TheArchiveAlwaysHasAHeadsPages` |
| A backup, a restore, a loss | `save_paged`, `is_spared`, [`copy_collections`](restores-copy-pages.md), `PageCensus`, `Pages::fetch_all` | `ComeBackFromBothBackupsAndTheArchive`, `ARestoreWritesPagesLongBeforeTheirHead`, `AMissingPageIsLost`, `ASlowReadersPagesAreMergedAway`. `tests/backup/pages_test.cpp`.  |
| A full cluster, overload | `shrinks`. Page writes are charged to their shard's admission. | `AFullClusterTakesRemovalsFromPages` |
| No keeper, no etcd | Merges wait as puts do. | |
| Programs of 0.4.0 | `Planner::check_format` | `HeadsAndHiddenKeysWaitForTheUpgrade` |
| A slow poller, the I/O thread, bindings | The store does it all, inside its polls. A flush or a close waits for small merges. | |
| Encryption and rights | A page's key has its collection's name. | |
| Ten times the size | The levels grow in number with the logarithm of the size. The cache has a limit, and so has one command. | `WhatWouldWriteTooMuchIsRefused` |
