# `plain-write-passes-for-a-repeat`

**Found by** a review. It is open.

**How it shows.** Two callers share a connection, and take a `DEL`'s count for the claim of a coupon. A power cut undoes one's `DEL`, the other's gets 1 too, and `WAITAOF` confirms both.

**Cause.** After a loss, `WAITAOF` fails until the connection's unsynced writes have been repeated. The gateway cannot tell its callers apart, and takes a plain `SET`, `MSET` or `DEL` for the repeat of any other on its key. The fix of [second-claim-passes-for-a-repeat](bug-second-claim-passes-for-a-repeat.md) left these out.

**What a fix would take.** The repeat of a plain write, too, would need `ONCE` or a new connection. That would break programs that repeat a `SET` or `DEL` on their connection until it is confirmed. No fix has been tried.

**Test.** The script, which is expected to fail. It shows the case of `DEL` only.
