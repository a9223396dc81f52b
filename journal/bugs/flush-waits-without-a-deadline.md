# `flush-waits-without-a-deadline`

**Found by** a review of the fix of [resent-flushdb-removes-later-writes](resent-flushdb-removes-later-writes.md).

**How it showed.** A flush got no answer for as long as an earlier one's thread stood still.

**Cause.** Its wait for earlier flushes had no limit.

**Fix.** It answers `UNKNOWN` after the gateway's timeout, or at once if it has failed itself. That costs nothing.

**Test.** `Flush.WaitsForAnEarlierOneNoLongerThanTheTimeout`.
