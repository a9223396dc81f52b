# `slow-keeper-keeps-its-failover`

**Found by** an independent test of the fix for [`busy-keeper-yields-in-a-failover`](keeper-on-a-bad-link-keeps-shards.md), which caused it.

**How it showed.** A keeper's link fell to 10 Mbit/s, and a home died a second later. Requests waited for 15 to 24 s. Without that fix they waited for about 3 s.

**Cause.** A keeper did not yield for lag while it had a failover, however slow that was.

**Fix.** A failover excuses lag only while its transfer of the log is on course to end within 9.5 s of the server's death. One that is behind would break the promise anyway, so it is worth trying another keeper. A keeper that lags again soon after
it has taken shards back stays out twice as long, up to 16 minutes. Otherwise keepers with equally slow links could hand a transfer of over a minute back and forth for ever.

**Cost.** Where every keeper's link is too slow for the 10 s, each but the last spends about 3 s on the failover before it yields.

**Tests.** The story `AKeepersLinkSlowsInAFailover`, which catches the mutant `any_failover_excuses_lag`, and the script, also with `--lasting`.
