# `refill-of-blocks-tears-trades`

**Found by** an independent test of the operator's tools.

**How it showed.** Players traded while the archivers were down, and two servers' blocks were lost. The restore exited with 0, and 79 of 200 trades were torn.

**Cause.** A refill looked for tears only if some shard had lost its index. It took for granted that the archive had all that had been folded.

**Fix.** A home already holds the number of the last batch whose changes have left the log. If the shard has had a transaction and its files end before that, the restore needs `--allow-torn`. A keeper that takes over with no stream listed raises the number, since it folds without passes.
That also unmasks an old copy of a folder while no archiver answers, unless all that it lacks is still in the log.

The views' lists of streams could not serve, because an accepted loss empties them.

**Cost.** Status makes one more READ of each home. The restore cannot name the keys. It also refuses if the files lack only plain writes, or writes from after the crash.

**What remains.** No passes are made while a loss is open, so a second loss of blocks in that time can still tear its transactions unnoticed. That comes from reading.

**Test.** The script, which CI runs, and which was seen to fail before the fix.
