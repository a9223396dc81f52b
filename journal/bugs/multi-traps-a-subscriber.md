# `multi-traps-a-subscriber`

**Found by** an independent test.

**How it showed.** After a subscriber had been refused a `MULTI`, its `UNSUBSCRIBE`, `DISCARD` and `EXEC` were all refused.

**Cause.** A [refused `MULTI`](refused-multi-swallows-later-writes.md) opens a transaction, to catch the commands behind it.

**Fix.** A subscriber's does not, since it may send no command on keys.

**Tests.** `Commands.ASubscribersRefusedMultiOpensNothing`, and the script.
