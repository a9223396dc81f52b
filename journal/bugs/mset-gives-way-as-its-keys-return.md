# `mset-gives-way-as-its-keys-return`

**Found by** CI, where `UnseenClose.ALaterWriteWaitsForASlowMset` failed by chance.

**How it showed.** An `MSET` had waited for both of its keys, and a later `SET` of one waited behind it. When the keys came back, the `MSET` sometimes got `UNAVAILABLE`. That answer was true, and nothing was lost.

**Cause.** A stuck `MSET` [gives way](timed-out-msets-stop-gets-of-healthy-keys.md) on each key whose read is not pending. The gateway looked again between the two answers, took the first key for a healthy one, and let the `SET` pass.

**Fix.** A key for which the command has been stuck stays its own.

**Cost.** If two keys were out and only one returns, commands on that one wait until the `MSET` ends, which is within its timeout.

**Not taken.** Counting the 250 ms from the latest answer would leave the same race to a thread that stalls.

**Tests.** `UnseenClose.AnMsetKeepsItsTurnWhileItsKeysComeBackOneByOne` always shows it. The test that failed is unchanged.
