# gateway-locks-lapse-early

**Found by.** A review of the gateway's use of the cluster's time. No release had it.

**How it showed.** Of three servers, one had a clock ten minutes behind and another was down. Keys that were given five minutes through the gateway were gone
when the third server returned. Separately, one of Valkey's tests saw a `PTTL` of 10,001 for a life of 10,000 ms.

**Cause.** Where clocks tie, the store adds lifetimes to the later one. The gateway added them to `tessera_time_ms`, which gave the earlier one. That time also
lags by up to a millisecond, because clocks are read in whole ones.

**Fix.** `tessera_time_ms` gives the later clock. So that a clock which is ahead then deletes nothing, the gateway leaves every expiry to the store. A time to
live is reported a millisecond short.

**Cost.** While clocks tie, `TTL` may be too short. The fix also caused [tied-clock-resets-a-counter](tied-clock-resets-a-counter.md).

**Test.** `Cell.LeavesAnExpiryThatHasPassedToTheStore` and `tests/repros/gateway-locks-lapse-early.py`.
