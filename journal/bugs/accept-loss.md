# `accept-loss` gave up more than it listed

| bug | found by | how it showed | test |
|---|---|---|---|
| `accept-loss-takes-readable-keys` | an independent test of backups | A pause of a further server while the command ran cost keys that had been readable. | The stories `AThirdHolderPausesWhileALossIsGivenUp` and `TheCopiesPauseWhileALossOfBlocksIsGivenUp` |
| `accept-loss-deletes-unlisted-shard` | the same | A shard that only the keepers could not reach lost its index. | The second of those, and `Election.RefusalsCountOnlyOnceALossIsAccepted` |
| `accept-loss-deletes-repairable-key` | the same | A slot with one flipped bit was emptied. | `ALiveSlotHasAFlippedBitWhenALossIsAccepted` |
| `accept-loss-stays-armed` | the same | A command that had timed out deleted every key at a later pause. | `AnAcceptanceThatNoKeeperTookUpMeetsALaterOutage` |
| `accept-loss-leaves-dead-slots` | an independent test of the commands | After keeper restarts, keys were lost for good at the next failover. | `KeepersDieWhileALossIsGivenUp` |
| `accept-loss-stops-writes` | the same | Nothing was folded while the keeper gave keys up. | Its script |
| `accept-loss-needs-room` | the same | In a well-filled cluster it never ended. | Its script |
| `accept-loss-skips-logs` | the project's own journal | A key whose record was damaged in every log was not cleared. | `AValueIsWipedOnEveryCopy` |
| `version-repeats-after-two-losses` | a review | Two losses of one slot gave out the same number. | The story that catches the mutant `keep_restart_version` |
| `runbook-loses-backed-up-gold` | an earlier independent test | A write between `accept-loss` and the restore beat the backup. | `Backup.LostKeysTakeNoWriteUntilARestoreHasFinished` |

**Cause.** The command only raised a counter. Each keeper then gave up whatever it could not read when it came to it, in one job that passed over the whole index, and emptied the slots.

**Fix.** The command stores what it listed for each shard, and a keeper may take that into its view only for 30 s or until the command's timeout.

- An index or a log goes only if it was listed, and every copy that is out was listed. A silent voter is waived only if it was listed, for that shard.
- A record goes only if it is unreadable while every unlisted server of its segment answers. A damaged slot is repaired first.
- The work is a job of bounded steps beside folding. Each pass takes as many segments as there is room for, and frees them.
- Before a segment is freed, every checkpoint that names it or a lost slot is given the live slot. That also settles a lead, which `ACheckpointNamesASegmentThatIsGivenUp` shows:
  after an interrupted move, a readable key would have been lost at the next failover.
- Slots stay lost, and take no write, until a restore has finished or the operator passes `--no-backup`. A fold marks a record that no log has intact as lost too.
- The view's `restart_version` rises before any slot's version comes near it.

**Two holes in that fix,** which a further independent test found:

- `lapsed-no-backup-stays-armed`. `--no-backup` raised a counter that never lapsed, so a command that had failed still made the waiting keys of an earlier loss absent.
  The flag is now part of each shard's list, and lapses with it. The story is `TheWordThatThereIsNoBackupLapses`.
- `awaiting-restore-with-nothing-lost`. A loss that cost no key raised the alert for a restore for good. Such a loss now settles by itself. The story is `PausedHoldersWakeBeforeTheirKeysAreGivenUp`.

**Cost.** The spec and the view changed. Giving up waits while an unlisted server of a hopeless segment is out, and needs a second pass over the index to empty the slots.

**Left as it was.** Giving up a damaged part of a log takes the keys that were last written there back to older values. Nothing names those keys, and the command says so before it acts.
