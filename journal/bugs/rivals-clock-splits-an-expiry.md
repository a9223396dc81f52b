# `rivals-clock-splits-an-expiry`

**Found by** an independent test of the fix for `transaction-sees-half-an-expiry`.

**How it showed.** Beside another client's refused puts, snapshots showed one of two keys that had the same expiry.

**Cause.** Each client rounds its clock and takes it as exact, so the other could delete a key a millisecond before this one's latest time.

**Fix.** A transaction allows 3 ms for that. A client whose clock was further ahead could pass that, so now [the horizon shows it](../horizons-in-transactions.md).

**Cost.** A transaction may wait 3 ms at an expiry.

**Tests.** The story `ARivalExpiresOneOfTwoKeysFirst`, and the script.
