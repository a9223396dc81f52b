# `many-counters-swamp-their-client`

**Found by** an independent test of the client libraries.

**How it showed.** Thousands of `get_counter` in flight all failed late, in 1.9 GB under a limit of 256 MiB.

**Cause.** Each counted as one request, and makes 256 gets. Snapshots and erases had the same fault.

**Fix.** A request counts against `max_in_flight` once for each of its keys.

**Cost.** By default, 64 such reads can be in flight.

**Tests.** `TransactionLimits.ABurstOfAnyKindIsRefusedByItsWeight`.
