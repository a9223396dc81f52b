# `put-back-leaves-a-counter`

**Found by** an independent test.

**How it showed.** `restore --at --key gems:ann --overwrite` left that counter as it was, and reported one deleted key.

**Cause.** `--key` compared whole names, and a delete of an absent key was counted.

**Fix.** `--key` also chooses the parts of a counter of that name, but no other kind of value under such a key. Only keys that were there count as deleted.

**Test.** The script.
