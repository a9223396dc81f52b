# wrong-clock-waits-at-every-request

**Found by.** A review of the fix for [groups-that-return-later-are-not-waited-for](groups-that-return-later-are-not-waited-for.md). No release had this bug.

**How it showed.** A client whose clock was 5 s ahead opened while one group of three was silent. Each request after a gap waited for a second, so with a timeout of 500 ms all eight failed.

**Cause.** The client waited for the silent group whenever its own clock was overruled, although six of nine servers agreed, and the other three could not have changed the time.

**Fix.** It waits again only while the servers that overrule it are under half of all.

**Cost.** None that is known.

**Test.** The script, which fails without the fix.

**A slip on the way.** The first version counted readings before two servers had answered, which overflowed a time. The simulator's seeds showed that under UBSan. No reading counts until then.
