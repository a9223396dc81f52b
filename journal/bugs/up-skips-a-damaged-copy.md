# `up-skips-a-damaged-copy`

**Found by** a review.

**How it showed.** One archiver of `tessera up` was dropped. The other's lines were damaged, or its folder was removed. The next `up` served an old value of a synced key.

**Cause.** It left out such copies before the restore could judge them.

**Fix.** It passes every folder on, and refuses if one is gone. It also no longer removes a `next` archive whose lines are damaged.

**Cost.** It needs `--allow-older` in those cases.

**Test.** The script, which was seen to fail before the fix, and `Sync.OutlastsAnUpThatWasCutShort`. That test left the lines of the past in a folder that was to have had no line. It now expects a refusal there, and then removes them.
