# backup-beside-a-restore-lacks-pages

**Found by** an independent test of 0.5.0.

**How it showed.** About one in eight backups that ran beside a restore exited with 0, and had lists that answered "lost" once they were restored.

**Cause.** A restore wrote heads and pages in any order. The backup saw the gap, but asked the live cluster, which had the pages by then.

**Fix.** Heads come last, and a backup is [judged by what it has written](../restores-copy-pages.md#judging-a-backup).

**Tests.** The script of this name, and `Copies.AreWholeOrAbsentInABackup`.
