# etcd's record of progress

Keepers copy each server's progress count to etcd, which alone can show that a whole group has gone back while every keeper restarted. Two things were wrong with how they wrote it.

## It could fall

A delayed put [lowered a count](bugs/versions-repeat-after-a-rollback.md), and a rollback then went unnoticed.

| option | verdict |
|---|---|
| A plain put, and whoever knows more puts it back | That was the rule. It fails when every keeper dies, which is the one case that the record is for. It fell four times in 150 seeds. |
| Commit over the value that was read, but for the first put | It fell once in 150 seeds. |
| **Always commit over what was read** | Chosen. It adds no message. |

Two things followed.

- A list leaves out a record that another secret has sealed, so a commit that expects none would fail for ever. The prototype had `create` erase it, which misses a cluster that an older command has created, and a stranger's write. The etcd client now treats such a record as absent in a commit too.
- A keeper with an old spec dropped the counts of servers that it had yet to hear of. An address now leaves only in a commit that expects a spec without it. That costs one read after each removal.

The simulated etcd checks every commit for a fall. With that, the profile `losses` no longer leaves a margin of four counts before it rolls all servers back, and 501 of 501 of its seeds passed.

### The other puts that have no condition

| put | what a late one does |
|---|---|
| A keeper's heartbeat | It brings back an older one, which the keeper sees at its next read and replaces. |
| The note of a removal | Nothing, since its value never changes. |
| A keeper's word that it accepts a second secret | It can name the secret that the keeper accepted before. `reseal` then waits for that keeper. This is from reading, and is not fixed. |
| The notes of restores | It could replace a later command's note. They are part of the work on restores. |

All other writes expect a view, a spec or a mark that changes with each of them.

## It filled etcd

etcd keeps every value until it is compacted, and keepers compact only an etcd that they have to themselves. An independent test found that 40 idle servers filled the default quota of 2 GiB in six days, where the manual said months. Each write had every address and every server's id.

| option | bytes for each server | verdict |
|---|---|---|
| The whole record | 39 or more | 3.9 to 4.2 kB a second with 40 servers, and 35 days with five. |
| Write less often, or record only some servers | | It widens the time in which a rollback goes unnoticed. Not built. |
| Compact a shared etcd too | | That [erases the history of others](../tests/repros/etcd/keepers-erase-a-shared-etcds-history.py). |
| A short hash of the id, and the count | 8 | Older keepers could not read it, and a collision would cost a sound server its data. Not built. |
| **A whole record now and then, and the rises since** | 1 | Chosen. It has the same counts at the same times. |

`etcd-fills-within-a-week` now measures 221 bytes a second with 40 servers, which is 113 days, and 158 with five, which is 158 days. Most of that is etcd's own share of each revision. Part of the gain may come from the commit, which lets only one of two keepers write in a turn. The two were not measured apart.

The whole record keeps its key and its form, so keepers of 0.4.0 read and write it as before. The rises name their base by its checksum, and count for nothing once such a keeper has replaced it. One older and one newer keeper were run together, and each alone after the other, and the counts rose throughout.
While an older keeper runs, its late put can still lower the record. One that starts after only newer keepers have run finds counts that are up to a minute old.

## The alert

Any rate fills an etcd that nobody compacts, so status and `TesseraEtcdFilling` speak up at half of the quota. They go by etcd's `dbSizeInUse`.

- "The keepers cannot compact" would be a false alarm wherever etcd compacts itself, as the manual advises.
- etcd tells its quota only from 3.6 on, so the default is assumed before that.
- Some releases of 3.5 and 3.6 tell their size only to root. A keeper with a restricted login then has no such metric. 3.4.23 tells any user.
