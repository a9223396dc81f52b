# wrong-clock-waits-while-most-servers-are-dark

**It has since been fixed**, as [majority-time](../majority-time.md) tells. What follows is from when it was open.

**It is open.** 0.3.0 does not have it.

**Found by.** A review of the fix for [wrong-clock-waits-at-every-request](wrong-clock-waits-at-every-request.md).

**How it shows.** A client whose clock is 5 s ahead opens while over half of all servers are silent. Each request after a gap then waits for a second, so with a timeout of 500 ms seven or eight of eight fail.

**Cause.** It is the cost of the fix for [groups-that-return-later-are-not-waited-for](groups-that-return-later-are-not-waited-for.md). The client cannot tell whether its own clock is wrong or those of the few servers that it hears.

**Why the fix stays.** Without the wait, the second case makes live keys expire for everybody, which is worse. No other fix was tried.

**Test.** The script, which is expected to fail.
