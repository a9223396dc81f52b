# One restore decides by the files

## The problem

After a loss, a backup and the archive were restored by two commands, in either order. They agreed on who owned a prefix through ten kinds of note in etcd. But etcd may be old or new after a power cut, and either command may be killed. Twelve files in `bugs/` are of this family, 32 commits had mended it case by case, and four bugs were open:

| script | what happened |
|---|---|
| `etcd-from-before-the-archive-keeps-it-out` | All 50 synced keys were old or absent. |
| `interrupted-backup-keeps-the-archive-out` | 29,126 of 100,000 synced keys were old. |
| `cold-start-misses-that-it-fell-behind` | A first backup was forgotten, and its keys were absent. |
| `refused-finish-counts-as-a-backup` | A refused command left the note "backed up", so that no match could start after the next cold start. |

The simulator linked none of that code.

## Options

| option | outcome |
|---|---|
| One more note, written before a backup's restore begins (`4a24c0e4`) | It was undone. It caused two new losses, one of 49,063 of 60,000 synced keys. |
| One record of progress, kept in etcd and with the archivers, of which the latest wins | Not built. It is still a note that can be old in every place at once, and a backup's restore cannot find the archivers' copy when none runs. |
| A prototype of one command, which refused a lone backup only if etcd listed no archiver | It passed both open scripts, and seven earlier ones. But it kept all notes for the other cases, and left keys of an earlier try behind. |
| **One command, no notes, and a refusal after every loss of everything** | Chosen. |

## The rules

`admin/restore_plan.cpp` is one pure function from the spec, the command's words and the files to a list of steps. The command and the cold start both take those steps.

- **After a loss of everything,** no client has seen a key. So a restore replaces whatever it finds, and deletes what neither source has. The newer file gives the archived prefixes. A backup alone needs `--without-archive`, since etcd's silence proves nothing, and so does `accept-loss --no-backup`.
- **After a loss of some keys,** the servers have kept the spec, so it is current. The archive goes first, and its share is recorded in the spec. That is the one record that is left, and keepers and clients needed it already.
- **The archive alone** is refused if etcd does not list its prefixes. Either etcd is old or the prefix was dropped, and only a backup's date can tell which source is better. A note of dropped prefixes used to guess that.
- **A backup with `--overwrite` does not end a loss beside an archive that it does not name.** Its repeat would be a rollback, which a note of the last step used to tell apart.

The price is one flag for operators with no archive, and that a restore which is run again after a loss of everything writes all keys again.

## Which file is newer

A wrong "the backup is newer" loses synced writes, and a wrong "the archive is newer" only unsynced ones. The first version compared the two files' dates, and an independent test lost a synced write in two ways:

| script | cause |
|---|---|
| `slow-backup-passes-for-newer` | A backup is dated when its last change has been written out, which through a slow pipe is seconds after its instant. |
| `slow-clocks-make-a-backup-newer` | The clocks were an hour ahead at the backup, and right after a power cut. |

Dating a backup earlier would not mend the files that exist. Letting the archive win within a margin of seconds would take an archive that had just been turned off. But both files hold batches of the same passes, whose numbers rise within a shard. So the backup is newer only if it has a later pass in every shard, and in the cluster's own archive no earlier term. A scan has no passes, and only the time of its start.

After a loss of some keys the archive always comes first, since only it can tell which keys were deleted. So there the restore asks for `--allow-older` if the backup is ahead in any shard (`refill-ignores-a-newer-backup`).

A scan does not pass the cluster's own archive if etcd lists its prefixes, as in 0.4.0. Elsewhere it rests on most servers' clocks having been right.

## Parts

That test also found two wrong answers after a restore in parts, which leave no record. The keys that a part of another backup had left stayed, and `--finish --without-archive` gave up the keys that parts with `--archive` had left out. A part cannot tell its share of the cluster's keys, because a backup does not hold its cluster's hash seed. So after a loss of everything `--finish` takes the backup too. It reads all of it, writes the keys that are missing, and deletes those that neither source has. That also makes up for a part that was forgotten. It costs one machine a reading of the backup, and a list of all keys in memory.

## The declared choice

Whether the keys that are not archived wait for a backup was inferred from a note that keepers sent to etcd and to every archiver. Three bugs came from a note that was lost or left in error. Now `tessera archive` demands `--other-keys`, and the spec holds it.

| option | why not |
|---|---|
| Default to waiting | A game that never takes backups would learn of it in its first power cut, when no match can start. |
| Keep the choice in the views too | Every client reads the spec in a view, and one of 0.4.0 refuses a tag that it does not know. |
| Have a new keeper turn the old note into a choice | The keepers, archivers and commands of 0.4.0 could not read the spec for the rest of the roll. |
| Delete the note from the keepers, and read only what 0.4.0 has left | A first backup between the roll and the choice would be forgotten, which 0.4.0 did not do. A new `tessera backup` could write the note itself, but an old one does not, and a backup needs no etcd. |

So a cluster of 0.4.0 stays undeclared until its operator chooses, and went by the note as before, until [undeclared keys were made to wait](undeclared-keys-wait.md). The keepers' 60 lines for it can go once a release demands the choice of every cluster. `recover-etcd` cannot get the choice back from the servers, and so makes the keys wait. An old copy of etcd has the choice of its time, as it has every other setting.

## The test

`restore_plan_test.cpp` follows one key through every order of two writes, backups, two changes of the prefixes, two losses of five kinds, copies of etcd, and restores that stop after any step. That is 345,000 to 480,000 states for each of three settings. It checks that no synced write is lost, no deleted key returns, no key is older than in a backup that was named, and the command that names both sources always ends the loss. Seven plans that each lack a rule must fail it.

Its first form had a wrong rule. It blamed the plan when a refill had taken a key back to its synced value, and the archive was then newer than a backup that had the later one.

It does not model transactions, the choice among an archive's copies, which the simulator covers, or two restores that run at once.

## `--finish` while keys serve

An independent test found that `restore BACKUP --finish` loaded the whole backup again also when the parts' keys already served. It doubled 50 of 50 items that had been sold since, and erased request ids on shards that had lost nothing.
Letting it write only lost keys was tried first. That mended a loss of blocks, but after a cold start 49 of 50 items were still doubled, presumably because a deleted key that is not archived leaves nothing to tell it from a lost one. Ignoring the backup's name would make its keys absent for someone who had run no parts. So the command is refused there, and names the bare `--finish`.

The same test showed that a scan which was newer than a stale archive lost to it silently, and left 100 of its 200 keys absent. A scan has only a date, so the restore now refuses, as it does after a loss of some keys.
