# `no-backup-misses-damage-since-the-refill`

**Found by** a review.

**How it showed.** After a cold start, while other keys awaited their backup, a synced key's slot was damaged in both copies. `accept-loss --yes --no-backup` made it absent, although the archive had it.

**Cause.** The count of lost keys includes those that have been given up, so the command could not see new ones, and its new loss took them all.

**Fix.** Without `--without-archive`, the command then only ends the open loss, as `restore --finish` does. The damaged key goes on answering "lost".

**Cost.** Such a key needs an `accept-loss` of its own.

**Test.** The script, which failed before the fix. Only the soak runs it.
