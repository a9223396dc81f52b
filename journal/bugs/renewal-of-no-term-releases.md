# `renewal-of-no-term-releases`

**Found by** an independent test of the client libraries.

**How it showed.** A renewal for 0 s ended as applied and released the lease. After a release it fenced nothing.

**Cause.** A release was any request with a token and a term of 0.

**Fix.** A release is a request that names no term at all. A term under a millisecond is invalid. A full cluster now also takes renewals and releases, which it refused although they add nothing.

**Cost.** None.

**Tests.** `Transactions.ARenewalNeedsATerm`, `Plan.ALeaseCanBeRenewedAndReleasedInFullMemory`, and the script.
