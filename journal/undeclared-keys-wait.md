# Undeclared keys wait for a backup

## The problem

A cluster that 0.4.0 began to archive has not said what its other keys are after a power cut. It went by that release's note of a first backup, which keepers send to etcd and to the archivers.
If all of those were out from that backup until the power cut, no disk had the note, and the cold start made backed-up keys absent (`undeclared-cluster-forgets-a-backup`).
A game then makes blank profiles, and a later restore with `--keep-existing` keeps them. So the wrong answer becomes a loss.

The disks of that cluster equal those of one that never took a backup. So either the cold start waits in both, or that backup must not succeed.

## Options

Only the last was built.

| option | outcome |
|---|---|
| `tessera upgrade` demands the choice | It was there already, and stays. It leaves the time before it open, which has no limit. |
| Refuse a first backup until its note is on some disk | It costs nothing in any other case. But it denies a backup when the cluster is in the most danger, and cannot mend a note that 0.4.0 failed to store. |
| Write that backup, but report a failure | The keys are absent all the same. |
| A new archiver refuses to start before the choice | Old archivers cannot read the choice, so the roll would have no order that works. |
| **With no choice, the other keys wait** | Chosen. It was rejected before, for the cost below. But that cost is time, and the bug's was data. |

Only `--other-keys absent` or an archiver's `--no-backup` now lets a cold start make keys absent. Nothing of this release reads the note. Keepers still write it, for archivers of 0.4.0.

## The cost

The manual of 0.4.0 says that the other keys of a cluster that was never backed up are absent after a cold start, with no operator. That no longer holds between the roll of the archivers and the choice.
The archived keys serve as before. The others answer "lost" and take no writes until `tessera restore --finish --without-backup`, which the archiver's log names. This case is likelier than the bug was.

Nothing changes for a cluster that has been backed up, that archives every key, or whose archivers have `--no-backup`, which that manual advises for match state. Both releases take that flag, so the changelog says to add it during the roll.
An archiver of 0.4.0 keeps the bug until it is replaced.

## Tests

`Archive.WithNoChoiceForOtherKeysLetsThemAwaitABackup` and the script both failed before the change. `undeclared-cluster-without-backups` rolls a real 0.4.0, and takes both ways out.
