# Keys that await a restore

Independent tests of the operator's tools and of the core found these in the first form of the rule that lost keys take no write until a restore has finished.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `write-during-restore-doubles-a-key` | A key's last writer wrote to its lost slot, beside the restored key, so the key existed twice. | A lost slot kept its version, and that writer needs no claim. | Giving a slot up raises its version. A restore writes past no other kind of lost slot. |
| `resize-spreads-lost-answers`, `restore-lost-fills-the-cluster` | After the index grew, nearly every new key answered "lost", and the index went on growing. | A rehash copies a lost slot to every bucket in which its key might be. With more than four in a bucket it made one that stands for any key, and the copies counted as keys. | Three fingerprints share a slot, and each key is counted once. While many slots are lost, the index only doubles, so that no bucket takes on the lost keys of two. |
| `lost-after-restore-has-finished` | Running clients answered "lost" once more after the restore had ended. | A client worked out once that its shard awaited a restore, and then confirmed a newer view that did not. | It asks the view at each try. |

The story `LostKeysAwaitARestoreWhileOthersAreAdded` shows the first two rows, and the scripts of the same names show all three.

**Cost.** A restore may double a shard's index, which shrinks again afterwards. If memory is too short for that, the restore stops as full. Run `accept-loss --yes --no-backup` then, with the applications stopped, and restore again.

**Rejected.** A restored key could take over the lost slot with its fingerprint, and need no room. But that slot may be a twin's, which would then be called absent before it is restored.
