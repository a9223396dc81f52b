# `archive-off-in-a-loss-undoes-deletes`

**Found by** a review.

**How it showed.** The archive was turned off between `accept-loss` and its restore. Of 321,688 keys that were then deleted, 8 came back.

**Cause.** Only keys that are archived leave ghosts.

**Fix.** `tessera archive` drops no prefix while a loss awaits the archive. An archive that was turned off before the loss is of unknown age, so its restore needs `--allow-older`.

**Cost.** An operator whose archive is gone must end the loss first. `accept-loss --no-backup` still asks nothing after `archive --off`, since the operator has then said that no key is to be kept.

**Test.** The script, which was seen to fail before the fix.
