# `timed-out-once-undoes-a-later-write`

**Found by** an independent test of the gateway's fixes.

**How it showed.** A client timed out on a `SET` with `ONCE` in a failover, and closed its connection. That write then overwrote its next `SET`.

The cause, the fix and its cost are those of [hasty-clients-mset-undoes-a-later-write](hasty-clients-mset-undoes-a-later-write.md).

**Test.** The script.
