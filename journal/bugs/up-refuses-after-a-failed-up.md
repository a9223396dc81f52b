# `up-refuses-after-a-failed-up`

**Found by** an independent test of the restore's fixes.

**How it showed.** An archiver died while `up` waited for it. The next `up` refused, saying that a folder was gone.

**Cause.** The other archiver's new copy was whole, so `up` rightly took the new archive. The dead one had not yet made its folder, which `up` could not tell from a removed one.

**Fix.** `up` makes both folders before it links the new archive.

**Cost.** `up` syncs two more folders.

**Test.** The script, which failed for its finder before the fix.
