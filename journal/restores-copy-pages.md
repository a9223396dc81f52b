# A restore copies pages as `RENAME` does

Sweeps are safe because a level that is neither claimed nor named never will be. A restore broke that: it named old levels again, wrote heads and pages in any order, and let each part decide by itself. A time in each restored page was meant to cover for it. Independent tests found seven ways past that time, six of which lost a collection.

## The options

| option | outcome |
|---|---|
| Spare and rewrite every page, also under a head that stays | It mends one script. A sweep that rests for a day, and a repeated part, still pass it. |
| Have a sweep read the head before each batch | It only narrows the gap. |
| New ids that all parts derive from the file and the loss | Parts would need no other part's pages. But nothing would put the head last, and a repeat would name a dropped level again. |
| **New random ids, the pages, a sync, and the head last** | Chosen, wherever keys serve (`backup/collection_copier.h`). |

A file has a collection's pages in the order of their hashes, so the restore must find them:

| option | outcome |
|---|---|
| One pass for all pages, and one for all heads | `--overwrite` would need room for every collection twice, and a killed restore would leave all of that behind. |
| A pass for each group of collections | The reading grows with the square of the file. |
| A temporary file | It needs a disk of the pages' size. |
| **Note where each page lies, and read it again** | Chosen (`backup/page_catalog.h`). It takes 24 bytes for a page of 8 KiB. A thread has about 1,024 pages under way, or one larger collection. |

## What keeps its ids

The plan was to delete the restored pages' time altogether. Three cases stood against that.

- **A key that answers "lost".** The archive stands still while a loss is open, so no sync can come before the head. With new ids, a second power cut could then pair one shard's new base with another's old pages. With the old ids either will do, and the pages that survived take no second room. The head goes through a client that writes only lost keys.
- **A load while no key serves.** No sweep can read a head then, so each part writes its own share in one pass, as before. The recovery of a whole fleet thus costs nothing more.
- **A head that stays** is mended with the file's pages. Half of a copy's id is a hash of its original's, so the same backup can still mend it after a later loss.

In the first two, a sweep from before the loss may still be at work, also in a program of 0.5.0. So those pages keep their time. A sweep now compares it with the moment at which it read the head, and no rest gets past that.

## Judging a backup

The census asked the live cluster about each gap, because it mixed up the passes. It now follows each shard's stream, and keeps its count at the instant. Reading the files again would have been simpler, but standard output cannot be read, and parts need not share a disk.
Parts have different pages, so a count for each level is enough, and each sends its counts and heads to the first. A head under a transaction's intent is not judged, since its levels may have been dropped rightly.

## What it costs

These are seconds for 200 lists of 900 KB, in three alternating runs on four cores of a machine with a load average of 170.

| | before | after |
|---|---|---|
| `backup` | 0.76, 0.68, 0.72 | 0.51, 0.83, 0.58 |
| `restore --check` | 0.05, 0.04, 0.04 | 0.08, 0.09, 0.08 |
| a restore of absent keys | 0.63, 0.61, 0.58 | 0.64, 0.56, 0.66 |
| `--keep-existing`, with all there | 0.17, 0.24, 0.20 | 0.26, 0.36, 0.28 |
| `--overwrite`, which now deletes the former pages | 0.56, 0.72, 0.71 | 0.94, 1.10, 0.89 |

The file was in memory. Pages are read at random, which a spinning disk will feel. A part that has a head to write reads all the other parts' files twice. A killed restore leaves its last pages for five minutes, and a second more for each MB of them.

## Where it meets other features

| it meets | enforced by | test |
|---|---|---|
| A failover, an unknown outcome | Pages are safe to repeat. A head is sent once for each set of ids: `Copier::put_heads` and `Planner::attempt`. | Not forced by a test. |
| Its own death or pause | The head is last, and is not sent after two minutes and its pages' allowance. | `Copies.ThatStop…`, at every write |
| Request ids, intents, order | The head is a restore's ordinary put. | as for strings |
| Expiry | An expired head never reaches the catalog. | `restore-writes-pages-of-expired-keys` |
| A delete and a new life, merges, sweeps | New ids. `is_spared` for the rest. | `Copies.Outlast…`, `ASweepRestsThroughARestore` |
| Folding, cleaning, a rehash, a split, a drain | Pages are keys. | Not tried. |
| The archive, a power cut | `Copier::sync`, `Syncs::look_further` | `Copies.ReachTheArchiveBeforeTheirHead`, `ASyncWaitsForThePages`, `sync-leaves-out-restored-pages` |
| A backup, a loss | `PageCensus`, `Copier::settle` | `Copies.AreWholeOrAbsentInABackup`, `PagesInParts`, `LostPages` |
| A full cluster | It stops as for strings, and sweeps the copies that it had begun. | Not tried. |
| No keeper, no etcd | Its puts wait, and give up after 30 s. | |
| Programs of 0.5.0 | Both kinds of time are ones that they honour. The parts of one backup must be of one release. | |
| Ten times the size | The catalog grows with the pages. Each is read twice. | |

A slow poller, encryption and the gateway's connections do not apply, since only the `tessera` program restores.

While a loss is open, a collection that is copied gets no sync. A power cut before the archive has caught up can then leave its head there without its pages. No sync has succeeded in between, and the key answers "lost".
