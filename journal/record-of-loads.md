# A restore goes by a record of what was loaded

## The problem

[One restore](one-restore.md) decided from the command, the spec and the files alone. But a restore in parts is several commands, so `--finish` had to guess from the cluster's keys what had come before it. Each fix of that guess bred another case. These were open, and each script failed before this change:

| script | what happened |
|---|---|
| `bare-finish-forgets-parts` | Parts had left every key to the archive. A bare `--finish --without-archive` found no key, and made 50 of 50 absent. |
| `finish-keeps-a-wrong-backups-values` | After all parts of a wrong backup and one of the right one, 26 of 50 keys kept wrong values. |
| `finish-passes-a-forgotten-part` | While keys served, a forgotten part made 23 of 50 keys absent. The fix before this one caused it, by sending the operator to the bare `--finish`. |
| `slow-clocks-make-a-backup-newer --new-cluster` | A backup from under fast clocks beat the archive, and a synced write was lost. Only scans were suspected, but a backup at one instant did it too. |

## Options

| option | outcome |
|---|---|
| `--finish` compares or rewrites every value | It is right with no record, but one machine then does all the work again. It cannot be done while keys serve. It is kept for when the record proves nothing. |
| A bare `--finish` always needs a flag | It does not find a forgotten part. It now needs one where the record shows no whole backup. |
| The record is a key in the store | It would share the data's fate, but needs a name that no user has, in a shard that may be lost. |
| **One note in etcd** | Chosen. Notes were rejected before, because one from before a power cut can be old. This one is written after the loss, and names it. |

## The rules

`admin/loads.h` is the record. A **load** is a loss's number, a backup's id, the prefixes that it leaves to the archive, and a count of parts. `StepTaker` notes it before the first write, and the part after the last. A load that differs starts the count again.

- A command that names no backup does not end a loss for which one was begun, unless keys serve and all its parts are done. `--without-backup` is the operator's way out.
- After a loss of everything, `BACKUP --finish` trusts the values that it finds only if this load is whole and was the only one. Otherwise it writes them all.
- After a loss of everything the archive alone is refused too once a backup was begun, and otherwise deletes every other key. It used to open the cluster with whatever an earlier try had left.
- A backup passes the archive by itself only if both are of one cluster, whose terms order them with no clock. A backup at one instant now holds its cluster's id for that. Otherwise the operator says `--newer`. `--allow-older` had answered that question, but is also given for a missing copy, and then chose silently.

`restore_loads_test.cpp` runs every series of restores of two backups, with two losses and a stop after any write. etcd may lose the record at any point. Four twists of the record must each fail it.

## A record that is lost

The first rules took an empty record to mean that no backup was begun. With etcd wiped between a part and a bare `--finish`, 30 of 50 keys became absent (`finish-passes-a-part-that-etcd-forgot`). Parts that 0.4.0 runs leave no record either.

| option | outcome |
|---|---|
| `accept-loss` and the cold start write an empty record, and only a missing one refuses | It would keep the bare `--finish` of an operator with no backup. But a copy of etcd from before the parts has that record too, and so has a cluster whose parts 0.4.0 ran. |
| Look for keys that the archive lacks | It was the stand-in after a loss of everything. It cannot work while keys serve, and misses parts that left every key to the archive. It is deleted. |
| **`--finish` needs a whole backup on record, a backup's name, or `--without-backup`** | Chosen. The record's silence is no longer evidence, which also made its memory of earlier losses needless. |

The price is one more flag for an operator who gives keys up. The bare command of 0.4.0's manual is then refused, changes nothing, and names the flag.
The first refusal told the operator to restore the whole backup again. While keys serve, that would bring back what was sold since the parts, so it asks only for what is left.

## `--newer backup` against the files

The flag was meant for files that only dates can order, but it also overrode the passes of one cluster, and a synced write was lost (`newer-backup-overrides-the-files`). For files of one cluster it is now refused unless the backup is ahead in every shard.
Refusing only where the archive has a later term, or a later pass of the same term, was the first idea. But an old copy of etcd can set terms back. Nobody is stuck, since `--without-archive` loads the same values and says what it gives up.
`--newer archive` is still obeyed, because it loses no synced write.

## A record that is old, and two restores at once

A copy of etcd from between the end of one backup's parts and the start of another's shows the first as whole and alone. When etcd went back to it, `--finish` left 32 of 50 keys with the other backup's values (`finish-trusts-an-old-record`). Parts changed nothing on the servers by which etcd could be seen to be old.

| option | outcome |
|---|---|
| The record goes into the spec, which the servers keep | Programs of 0.4.0 could not read the views of a cluster that is still at format 4. |
| `recover-etcd` always erases the record | Nothing would make the operator run it, and on a sound cluster it must do no harm. |
| **Each load raises the spec's serial after it has noted itself, and waits until the servers have that** | Chosen. Any copy of etcd that lacks the note then has an old spec, so every edit is refused until `recover-etcd` has run, which erases the record in that case. It needs no new field. |

A `--finish` that trusts the values may have checked its file for a long time, so it compares the record again before and after that edit.

A restore of the wrong backup that is still running would write over the right one's values until the cluster opens. At format 5 the same edit therefore puts a hash of the load into the spec. A client with another is shut out as it is by the end of the loss, and the edit that ends the loss is refused if the hash has changed (`ARestoreGoesOnAfterAnotherHasBegun`, with the mutant `restores_mix`).
While keys serve, a late restore only goes on as one with `--keep-existing` would.

## What is left

- For a scan, a backup of 0.4.0 or one of another cluster, `--newer` is the operator's word, which nothing can check.
- At format 4, a restore of another backup that is still running is not fenced. At format 5, a write of such a restore that was held up after it had read its shard's revision can still insert a key that the later backup lacks. Both are from reading.
- While keys serve, `--keep-existing` keeps the values of a wrong backup, which clients may have seen.

[Undeclared keys wait](undeclared-keys-wait.md) ends the other case that was open here.
