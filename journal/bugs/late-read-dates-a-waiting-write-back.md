# `late-read-dates-a-waiting-write-back`

**Found by** an independent test of `ba496a5a`, which caused it.

**How it showed.** A purchase waited behind a long `MSET` that its client had given up on. The gateway stalled while another command arrived on the purchase's connection. The purchase then ended OK, and the `MSET` overwrote it.

**Cause.** The gateway took the time for which the latest bytes had lain unread off the turn of the current write, although that write had been read on time. Its turn then came before the hold of the `MSET`.

**Fix.** A write is dated back to the arrival of its connection's latest bytes and no further, which is never before its own arrival. That costs nothing.

**Tests.** `UnseenClose.AWaitingWriteKeepsItsTurnWhenTheNextCommandIsReadLate`, and the script.

**Later.** Under [the rule for closed connections](../closed-connections.md) no write has a date. The test is now `UnseenClose.AWaitingWriteKeepsItsPlaceWhenTheNextCommandIsReadLate`.
