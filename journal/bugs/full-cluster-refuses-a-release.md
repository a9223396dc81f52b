# `full-cluster-refuses-a-release`

**Found by** an independent test of the client libraries.

**How it showed.** A full cluster refused `release_lease`, and a Python `Client.update` that changed only the expiry.

**Cause.** The release counted as a new value, and the update was sent as a put.

**Fix.** A holder's requests are never refused as full, and Python sends such an update as a change of the expiry.

**Cost.** None.

**Tests.** `Plan.ALeaseCanBeRenewedAndReleasedInFullMemory`, and the script, which is among the tests.
