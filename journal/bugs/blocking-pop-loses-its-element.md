# blocking-pop-loses-its-element

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** `BLPOP` answered `UNKNOWN` after a crash, and its job reached nobody, although the gateway and the worker both lived.

**Cause.** Later pushes and pops hid whether the pop's record had been applied, and a pop has no request id.

**Fix.** A pop that takes something leaves a trace, of which a client keeps one in a key, and finds it again after the failover. It stays in doubt for up to 10 s past the timeout. [The design](../repeats.md) has the options and the costs.

**Tests.** `AFailoverHidesATracedUpdate`, `AFailoverHidesATracedFunction` and `AClientKeepsOneTrace`. The script is `blocking-pop-loses-its-element`.
