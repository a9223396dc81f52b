# head-outlasts-its-pages

After a loss of more than `m` servers, the head of a large collection often survives in the log while some of its pages do not. A restore kept that head, so 94 of 155 busy queues stayed "lost". They still confirmed pushes, which need no page, and restoring the key then discarded those.

## Refusing the writes

| option | outcome |
|---|---|
| Lay the surviving changes over the backup's collection | It keeps the pushes, but makes a state that never was, and signed counts over a missing level give wrong ranks. |
| Refuse all writes of paged heads while a loss is open | It stops sound collections too. And only the shards that have lost something know when it ends: after `--no-backup`, or an acceptance that lapses, the spec's two counts differ for good. |
| `accept-loss` seals the broken heads | It would have to scan the store, and may be interrupted. |
| Check the pages when a view has more than `m` members down | That also holds after a rack's failure that lost nothing, when every writer would read whole collections from a degraded cluster. |
| **The head names the accepted loss after which all its pages were found** | Chosen (`client/pages/checks.h`). A write that finds another number waits while its client reads each page, past the cache. Every shard ends its epoch when that number rises, so no write passes. |

A head has that field only after a loss, so all other heads keep their bytes. A client also refuses writes while it knows of a missing page. A delete, a put, and a removal that leaves no pages need no check.

The price is that each writer of a collection may read all of it once after a loss. Writes wait meanwhile, and may reach their deadline.

## Restoring the key

The backup's load comes first, since it mends a head whose lost pages it has, and that keeps the later writes. Then a scan finds the heads that still lack a page, and a second pass replaces or deletes them, each only at the version that was seen. Deleting them first would have answered "absent" for a while.
The backup may have such a key as a string or a whole head, or not at all, so asking only about its paged heads would have missed most.

Only a whole backup shows what it lacks. After parts, or with no backup, such a collection stays lost and takes no writes.

## Old pages

From reading, repeated restores cannot pile pages up. A page keeps its key, so a repeat writes over it, and none is written for a head that stays unless that names it. Each different backup that is restored with `--overwrite` leaves its pages for a day.

## What was left

Until the loss was accepted, pushes were still confirmed. [That was mended later](push-is-confirmed-into-a-lost-list.md).

**Tests.** The story `AListThatHasLostAPageTakesNoPush`, with the mutant `pushes_pass_a_lost_page`, and `LostPages` in `tests/backup/pages_test.cpp`.
