# `resent-exec-undoes-a-later-write`

**Found by** an independent test of the gateway.

**How it showed.** In a failover, redis-py sent a `MULTI` with a `SET` and an `EXPIRE` again. In a fifth of such cases an earlier sending then overwrote the client's next `SET`.

The cause, the fix and its cost are those of [resent-mset-undoes-a-later-write](resent-mset-undoes-a-later-write.md).

**Tests.** `Abandoned.ExecsThatWaitForTheirKeyGoBeforeLaterReads`, and the script.
