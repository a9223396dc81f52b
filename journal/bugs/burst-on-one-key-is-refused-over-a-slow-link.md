# `burst-on-one-key-is-refused-over-a-slow-link`

**Found by** an independent test of [the rule for closed connections](../closed-connections.md), which caused it. No release had it.

**How it showed.** With servers 80 ms away, twenty connections sent one `INCR` of the same key at once. Two in three got `UNAVAILABLE` or `UNKNOWN`, with no fault and no close.

**Cause.** A line's first eight rounds had one write each, however many waited. Eight writes in turn took longer than the gateway's timeout.

**Fix.** A line counts the rounds that its writes have waited, summed over all of them, and merges its rounds once that reaches eight. A burst takes at most four rounds, and one of nine or more writes takes two. The order of closed connections holds for rounds of any size.

**Rejected.** Merging only lines of over eight writes leaves a burst of eight as slow as it was. Merging by a line's age needs a timer, and cannot tell a stall from a slow link.

**Cost.** A client that times out and closes nothing keeps the order of four writes that pile up on one key, where it kept that of eight. It has no promise of either.

**What remains.** A burst of four or five writes still takes four rounds.

**Tests.** The script, and `ABurstOnAKey.TakesFewRoundsWhateverItsSize`. `Writers.OfAKeyGoOneByOneUntilItIsBusyAndThenTogether` used to demand eight lone rounds of a hundred waiting writes, and now demands them of writes that come one at a time.
