# tied-clock-resets-a-counter

This also covers `gateway-ahead-resets-a-counter`.

**Found by.** An independent test of the fixes. The fix of `gateway-locks-lapse-early` caused it.

**How it showed.** One of three servers was down, and another's clock was ten minutes ahead. `MULTI`, `EXPIREAT` in five minutes, `INCRBY 5` and `EXEC` turned 100 into 5.

**Cause.** The gateway hid the key from the rest of the transaction by the later of the tied clocks, and `INCRBY` overwrote it as absent.

**Fix.** An update's function is shown the store's own earliest and latest time, in two new fields of `tessera_item`, and the gateway hides a key only by the earliest.

**What failed.** The first fix asked that the time had also passed on the gateway's machine. A gateway on the very machine whose clock was ahead still had the fault.

**Cost.** `tessera_item` is 16 bytes longer. The library allocates it, so programs that were compiled before still work.

**Test.** `Commands.ATransactionHidesNoKeyByTheLaterOfTwoTiedClocks`, `Plan.AnUpdateIsShownBothOfTwoTiedClocks`, and the scripts of both names in `tests/repros`.
