# `earlier-keepers-line-hides-an-old-disk`

**Found by** the simulator, in seed 44 of the profile `stale` of its day.

**How it showed.** After a sync, a restore from one current disk and an old state of the other gave a key's older value.

**Cause.** A keeper that was cut off had counted its passes further than its successor then did. Both disks still had its line. A copy counted as having come as far as its line's top, so the old one was not behind, and the tie fell to it.

**Fix.** A line's top counts only if the line knows the term of that copy's last batch (`Holding::is_behind`).

**Cost.** None.

**Tests.** `AnEarlierKeepersPassesDoNotHideThatACopyIsBehind`. The seed failed without the fix, and passed with it.
