# crash-on-busy-links

**How it showed.** With ten servers whose links were half used, the p99 stayed at over three times normal after a home's crash.

**Cause and fix.** There were several, which [one entry](../spare-links.md) and [a later one](../after-a-crash-on-busy-links.md) describe. No single change closed it.

**Tests.** The script, unchanged, has now passed three runs of three on a busy machine, with no slow second in 45. Two killed the home, and the longest waits were 0.8 and 0.3 s. One silenced it, and that was 1.7 s.

**What remains.** Links that are 60% used [still have seconds of trouble](../reserve-by-the-clock.md), which is `crash-on-fuller-links`.
