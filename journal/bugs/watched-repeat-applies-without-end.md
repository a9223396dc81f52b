# `watched-repeat-applies-without-end`

**Found by** an independent test of the fix of `sync-takes-another-write`.

**How it showed.** After a power cut, a caller repeated a payment with `WATCH`, `GET` and `EXEC` until `WAITAOF` succeeded. It never did, and the payment was applied each time.

**Cause.** That fix knew a transaction's repeat by its words, but those depend on the value that was read.

**Fix.** All watched transactions of a key are one write that adds up. So their repeat is refused on that connection, as that of an `INCR` is, unless it has `ONCE`.

**Cost.** Such a caller needs a new connection after a loss.

**Test.** The script, which failed before the fix.
