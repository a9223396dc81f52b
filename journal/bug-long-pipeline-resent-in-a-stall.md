# long-pipeline-resent-in-a-stall

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An `INCRBY` ahead of 30 MB of `SET`s applied twice when the cluster stalled and the client timed out and sent all again, in 4 of 4
runs.

**Cause.** The gateway had stopped reading, so the client's close waited behind bytes that it had not sent, and the gateway never saw it leave.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `tests/repros/long-pipeline-resent-in-a-stall.py`, which is expected to fail.
