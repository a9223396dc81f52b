# `slow-transaction-function-starves`

**Found by** an independent test of the client libraries.

**How it showed.** A function of 200 ms never committed beside a busy writer.

**Cause.** It runs while its keys are locked, and its client shows no sign of life meanwhile. So the writer took it for dead after 150 ms, each time.

**Fix.** The owner dates its locks ahead by twice the function's longest run, and waiters count from that date. That needs no new field.

**Cost.** An owner that dies in such a function holds its keys for up to 2 s longer. A function of over 2 s can still starve. Clients from before this change do not wait longer.

**Tests.** `TransactionLimits.ASlowFunctionGetsItsTurnOnABusyKey`, and the script.
