# `stop-cuts-a-pipeline-in-two`

**Found by** an independent test of the gateway.

**How it showed.** Four orderly restarts of a gateway paid seven to nine rewards twice, to a threaded redis-py game that repeats a pipeline after a closed connection.

**Cause.** The fix of `stop-makes-quick-clients-pay-twice` took 10 ms of silence for a pause. redis-py sends a pipeline in pieces, and can wait that long for its interpreter between them.

**Fix.** The short pause counts only if the client has also read all its replies. One that is still sending has not, and its timeout has not begun.

On crowded cores the script still failed in 10 of 12 runs, because a gap of 100 ms counted as a pause whatever the client had read. The same rule now holds for any gap under a second.

**Cost.** A client that reads nothing is served for a second longer. The kernel tells this only of clients on the gateway's machine, and a gap straight after a pipeline's first command has no reply to judge by. Those cases remain bare resends, which `ONCE` makes safe.

**Tests.** `Stopping.TakesNoGapInAPipelineForAPause` and `TakesNoLongGapForAPauseWhileRepliesAreUnread`, which failed before their fixes, and the script.
