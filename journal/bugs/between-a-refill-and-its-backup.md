# Bugs between a refill and its backup

**Found by** an independent test of the operator's tools. Each has a script of its name, which CI runs, and which was seen to fail before the fix.

## `second-refill-doubles-sold-items` and `deleted-key-is-lost-after-a-refill`

**How they showed.** Blocks were lost and the archive was restored, while the other keys awaited a backup. A key that was then deleted answered "lost", and took no put. After another `accept-loss`, the archive brought 165 of 200 sold swords back to their sellers.

**Cause.** Deletes stopped leaving ghosts when the refill ended, but the given-up slots stay until the whole loss has.

**Fix.** Ghosts last as long as those slots (`View::needs_ghosts`).

**Cost.** Deleted archived keys keep their slots until the backup has been restored too. After a cold start they do not, since the index is new.

## `prefix-added-in-a-loss-is-in-neither-restore`

**How it showed.** A prefix was added while its keys awaited a backup. After another power cut, the backup left them to the archive, which had none of them.

**Cause.** The new base claimed to have every key of that prefix.

**Fix.** A base's label has only the prefixes that await no backup. When the others are back, new streams begin.

**Cost.** One more base, in that case alone.
