# tied-clock-resets-a-counter

**Found by.** An independent test of the fixes. The fix of `gateway-locks-lapse-early` caused it.

**How it showed.** One of three servers was down, and another's clock was ten minutes ahead. `MULTI`, `EXPIREAT` in five minutes, `INCRBY 5` and `EXEC` turned 100 into 5.

**Cause.** The gateway hid the key from the rest of the transaction by the later of the tied clocks, and `INCRBY` overwrote it as absent.

**Fix.** A time hides a key only if it has also passed on the gateway's own machine. That is incomplete: a gateway on the very machine whose clock is ahead
still has the fault during such a tie. A whole fix needs the library to tell the earlier of the tied clocks too.

**Cost.** On a gateway whose clock is behind, later commands of a `MULTI` still see a key whose absolute time passed within that lag, and their writes expire with it.

**Test.** `tests/repros/tied-clock-resets-a-counter.py`. The remaining case, `gateway-ahead-resets-a-counter`, is open, and has a script of that name.
