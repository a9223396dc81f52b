# `half-down-stalls-healthy-groups`

**Found by** a review of [the fix that has clients ask all groups for the time](client-shares-a-groups-wrong-time.md), which caused it. No release had it.

**How it showed.** With half of all servers dead, 12 of 40 gets of keys in healthy groups missed a deadline of 100 ms.

**Cause.** Most servers could never be heard, so a request waited for every poll that was under way. That included the routine ones to healthy groups, which wait 110 ms for a message to ride on.

**Fix.** It waits only for servers of whose clocks it has no recent reading.

**Cost.** None.

**Tests.** The story `HalfOfAllServersFallSilent`, and the script.
