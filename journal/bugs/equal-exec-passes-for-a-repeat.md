# `equal-exec-passes-for-a-repeat`

**Found by** an independent test of the fix of `sync-takes-another-write`.

**How it showed.** Two callers shared a connection, and each paid with `WATCH`, `GET` and `EXEC`. A power cut undid the first payment, so the second had the same words, and `WAITAOF` confirmed both.

The cause, the fix and its cost are those of [watched-repeat-applies-without-end](watched-repeat-applies-without-end.md).

**Tests.** The script, and `GatewayOnCluster.TakesNoOtherCallersWriteForTheRepeatOfALostOne`, which had required that very confirmation.
