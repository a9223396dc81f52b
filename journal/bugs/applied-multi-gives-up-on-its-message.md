# applied-multi-gives-up-on-its-message

**Found by.** An independent test of [the fixes of request ids](../repeats.md), on real processes.

**How it showed.** A server fell silent for 3 s. Of 32 applied orders, 2 to 8 never published, and their repeats answered `REPEATED`.

**Cause.** Only the write outwaited the failover. Where the channel's shard was the one that failed, the message was given up at the gateway's timeout.

**Fix.** A batch's messages wait 10 s longer too.

**Tests.** It has only the script `applied-multi-gives-up-on-its-message`.
