# `plain-write-passes-for-a-repeat`

**Found by** a review.

**How it showed.** Two callers share a connection, and take a `DEL`'s count for the claim of a coupon. A power cut undoes one's `DEL`, the other's gets 1 too, and `WAITAOF` confirms both.

**Cause.** After a loss, `WAITAOF` fails until the connection's unsynced writes have been repeated. The gateway cannot tell its callers apart, and took a plain `SET`, `MSET` or `DEL` for the repeat of any other on its key. The fix of [second-claim-passes-for-a-repeat](second-claim-passes-for-a-repeat.md) left these out.

**Fix.** `DEL` and `UNLINK` are claims, of one key or of several, so none passes for a repeat. A plain `SET` or `MSET` still repeats another. Its reply says nothing of the old value, and it leaves the key as it would have been without the loss.

**Rejected.** Letting the second `DEL` answer 0 would keep old programs working. But the first would then be confirmed although a caller on another connection may have had the coupon too.

**Cost.** After a loss, the repeat of a `DEL` needs `ONCE` or a new connection. A connection that deletes archived keys takes 16 KiB more until its next `WAITAOF`.

**Tests.** `GatewayOnCluster.TakesNoOtherCallersWriteForTheRepeatOfALostOne`, and the script.
