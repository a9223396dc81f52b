# `cold-start-makes-backed-up-keys-absent`

**Found by** an independent test of the archive.

**How it showed.** A cold start made the unarchived keys absent. The game created them anew, and the backup's restore kept those, so 50 of 50 players started from nothing.

**Cause.** The archive's restore ended the whole loss, and nothing knew that a backup existed.

**Fix.** A keeper that hears a backup's call notes that in etcd, so a backup still needs no etcd. If that note exists and the archive does not cover every key, the archive's restore leaves the loss open, and stores its prefixes in `Spec::refill`. Those keys then serve and are archived again, while any other absent key answers "lost". A backup's restore notes what it has left out, and whichever restore completes the set ends the loss. The same rule holds for a restore by hand.

**Cost.** In a cluster that has been backed up, match state now waits for the operator unless the archivers have `--no-backup`. The note does not say which keys the backup has. Programs from before this change cannot read a view while `Spec::refill` is set. A scan takes 350 ms more, to call the keepers. The note is lost if the power fails before etcd has taken it.

**Tests.** The script, and `Archive.ServesItsKeysAfterPowerCutsWhileThoseOfABackupAreLost`.
