# `last-death-stops-the-clusters-time`

**Found by** an independent test of the fix of [dead-servers-clock-stops-counting](dead-servers-clock-stops-counting.md), which had caused it.

**How it showed.** Three of five servers died in turn, and all clocks were right. Requests with an id or an expiry were then unavailable.

**Cause.** The first two still had a say in the time. The third had kept its vote, and so did not count as dead when the living ones agreed.

**Fix.** A dead server that still has its vote no longer keeps the others from giving the time.

**Reversed in part.** Letting two servers of five tell the time was the cause of [`silent-clocks-count-as-dead`](silent-clocks-count-as-dead.md). The fix now holds only while half of the servers answer. With fewer, those requests wait until the dead are drained or replaced, and the error says so.

**Tests.** The script of this name gave way to `deaths-stop-the-clusters-time`. Two of four die in it, the last keeping its vote, and every request must be served. Then three of five die, and four of seven. The refusals must name `drain` and change nothing, and every request must be served once one server has been added to the five, or one of the seven has been drained. The stories are `HalfOfTheServersDie` and `MostServersDieAndTheRestAgree`.
