# read-key-spends-anothers-id

**Found by.** An independent test of [the fixes of request ids](../repeats.md), on real processes.

**How it showed.** An order debited a purse under its id. Its delivery, with the same id, only read the purse, and got `SPENT`.

**Cause.** The fix of [repeat-in-another-order-applies-twice](repeat-in-another-order-applies-twice.md) let any write's id bar a transaction from every key that it named.

**Fix.** In a key that is only read, only an equal write's id or decline counts.

**Tests.** `OnceOnCluster.TellsARepeatInAnyOrderFromAnotherWrite`. The script is `read-key-spends-anothers-id`.
