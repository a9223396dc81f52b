# applied-transaction-never-publishes

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** A `MULTI` with an `INCR` and a `PUBLISH` answered `REPEATED` to its first `ONCE id EXEC` after a crash, and nobody heard the message.

**Cause.** The library could not tell its own hidden write from an earlier sending, so the gateway dropped the messages.

**Fix.** The write finds its own mark, and the gateway publishes. A batch with messages and no id leaves a trace for that purpose. Both stay in doubt for up to 10 s past the timeout. [The design](../repeats.md) has the options and the costs.

**Tests.** `AFailoverHidesAnUpdate`, `AFailoverHidesAFunction` and the two stories of traces. The script is `applied-transaction-never-publishes`.
