# Bugs in how a backup treats its file

| bug | found by | how it showed | cause | fix | test |
|---|---|---|---|---|---|
| `backup-without-stderr` | a public report of another system, replayed here | With standard error closed, a backup replaced the last good file with a broken one and exited with 0. | The file got descriptor 2, so lines of progress were written into it. | The program holds descriptors 0 to 2 from its start. | `Backup.ItsProgressStaysOutOfTheFileWhenStandardErrorIsClosed` |
| `backup-replaces-new-file` | a review | A file that appeared during a backup was replaced without `--overwrite`. | The name was checked only at the start, and `rename` replaces anything. | The name is checked again at the end, and a free one is taken with `link`, which replaces nothing. | `BackupFile.LeavesAFileThatAppearedWhileItWasWritten` |
| `backup-exit-codes` | an independent test of backups | A backup could exit with 3 after it had replaced the file, and a failing disk gave 2. | The folder's sync and the last line of output came after the rename. Every error of `open` and `pread` counted as bad input. | A failed sync of the folder puts the earlier file back. The last line may be lost. `EIO`, `ENOSPC` and `EDQUOT` give 3. | `Backup.OneThatHasReplacedTheFileSucceedsThoughItCannotSaySo`, `FileFailure.AFailingDiskIsNotBadInput` |
| SIGHUP, of `gateway-small-bugs` | a review | SIGHUP left the partial file behind. | Only SIGINT and SIGTERM were caught. | SIGHUP stops a backup in order too. | `Backup.OneThatIsInterruptedLeavesNoFile` |

The cost is that the file system must support hard links. No test makes the folder's sync fail.
