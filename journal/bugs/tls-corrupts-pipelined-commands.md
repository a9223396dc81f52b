# TLS corrupted pipelined commands

**Found by** an independent test with ioredis. It had also shown as a test that failed by chance, in 22 of 180 runs under load.

**How it showed.** Over TLS, a client that sent while replies were due had `SET`s confirmed that were absent, or that held another connection's bytes. Of 3,358 confirmed saves, 7 were absent and 85 had other bytes.

**Cause.** `has_ended` decrypted into its array at the offset of what it had read ahead, but appended from the array's start. Two looks for a close with no read between them so replaced new input with old bytes of the stack. It came with the fix of [`tls-close-goes-unseen`](tls-close-goes-unseen.md).

**Fix.** It decrypts into the start of the array. The test that had failed by chance then failed in 0 of 180 runs.

**Tests.** `TlsReads.LooksForAnEndLeaveTheInputAsItWasSent`, and the script.
