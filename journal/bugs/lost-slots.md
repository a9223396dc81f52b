# Keys that await a restore

Independent tests of the operator's tools and of the core found these in the first form of the rule that lost keys take no write until a restore has finished.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `write-during-restore-doubles-a-key` | A key's last writer wrote to its lost slot, beside the restored key, so the key existed twice. | A lost slot kept its version, and that writer needs no claim. | Giving a slot up raises its version. A restore writes past no other kind of lost slot. |
| `resize-spreads-lost-answers`, `restore-lost-fills-the-cluster` | After the index grew, nearly every new key answered "lost", and the index went on growing. | A rehash copies a lost slot to every bucket in which its key might be. With more than four in a bucket it made one that stands for any key, and the copies counted as keys. | Three fingerprints share a slot, and each key is counted once. While many slots are lost, the index only doubles, so that no bucket takes on the lost keys of two. |
| `lost-after-restore-has-finished` | Running clients answered "lost" once more after the restore had ended. | A client worked out once that its shard awaited a restore, and then confirmed a newer view that did not. | It looks at the view again after confirming it. |
| `new-clients-told-lost-after-restore` | New clients answered "lost" long after the restore. | Servers that a shard had left kept a view that awaited it, and a client took one member's word that this was the latest. | It takes a quorum of that view's voters. |

The story `LostKeysAwaitARestoreWhileOthersAreAdded` shows the first two rows, and the scripts of the same names show all of them.

**Cost.** A restore may double a shard's index, which shrinks again afterwards. If memory is too short for that, the restore stops as full. Run `accept-loss --yes --no-backup` then, with the applications stopped, and restore again.

**Ended with their feature.** The same tests found four bugs in a richer backup that was never released, and has been taken out. `restore-overwrite-deletes-newer-keys` came from
keeping absent keys in the file, and its script remains. `restore-lost-revives-deleted-keys`, `restore-lost-again-undoes-deletes` and `restore-lost-hides-renewed-keys` broke promises of `restore --lost`.
`restore --keep-existing` makes none of those: as in release 0.1.0, it brings back any key that was deleted since the backup, and the manual says so.

**Rejected.** A restored key could take over the lost slot with its fingerprint, and need no room. But that slot may be a twin's, which would then be called absent before it is restored.
