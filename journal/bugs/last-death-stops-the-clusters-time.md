# `last-death-stops-the-clusters-time`

**Found by** an independent test of the fix of [dead-servers-clock-stops-counting](dead-servers-clock-stops-counting.md), which had caused it.

**How it showed.** Three of five servers died in turn, and all clocks were right. Requests with an id or an expiry were then unavailable.

**Cause.** The first two still had a say in the time. The third had kept its vote, and so did not count as dead when the living ones agreed.

**Fix.** A dead server that still has its vote no longer keeps the others from giving the time.

**Tests.** The script, and the story `MostServersDieAndTheRestAgree`, which failed before the fix.
