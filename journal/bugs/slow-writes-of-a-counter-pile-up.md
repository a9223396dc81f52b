# `slow-writes-of-a-counter-pile-up`

**Found by** an independent test of the fix of [unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md), which caused it.

**How it showed.** With servers 30 ms away, nine in ten of fifty `INCR`s a second on one key failed.

**Cause.** Every write there took over 50 ms, and so counted as slow. Each round served 50 ms of arrivals and took longer than that, so the line grew without end.

**Fix.** A write is slow only after 32 round trips, if those take over 50 ms. The round trip is the best that the thread's probes have had. For a key with over 32 holds it is the least of the last three, because 5,000 clients of one counter pile up in the same way.

**Tried.** Going by the last three probes for every key let load raise the limit. Clients that left their connections open then had 26 to 82 of about 1,800 later writes undone, and none in three runs of the present rule.

**Rejected.** Letting a write pass those that its own thread's library has would help only a gateway with one thread.

**Cost.** On such a link, a client that times out sooner than that must close its connection to keep its order.

**What remains.** With eight threads, 9 of 1,000 still failed, and 58 before either fix. That is `slow-link-waits`.

**Tests.** The script, `Turns.OrdinaryWritesOverASlowLinkDoNotWaitForEachOther`, `Turns.LoadLetsNoWritePassASlowOne`, and `UnsettledKeys.OnlyACrowdMakesASlowWriteMorePatient`.

**Later.** The rounds of [the rule for closed connections](../closed-connections.md) have replaced this rule and its three unit tests. `Writers.OfAKeyGoOneByOneUntilItIsBusyAndThenTogether` and the script test them.
