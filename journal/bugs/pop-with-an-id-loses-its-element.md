# pop-with-an-id-loses-its-element

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** The first sending of `ONCE id LPOP` answered `REPEATED` after a crash, and its job reached nobody.

**Cause.** The library could not tell its own hidden write from an earlier sending, so the gateway dropped the reply that it still had.

**Fix.** The write finds its own random mark beside the id, and ends as an ordinary success. [The design](../repeats.md) has the options and the costs.

**Tests.** `AFailoverHidesAPop` and `AFailoverHidesAnUpdate`. The script is `pop-with-an-id-loses-its-element`.
