# paused-gateway-applies-twice

**Found by.** An independent test of the fixes.

**How it showed.** A gateway was paused for 1.3 s. A client sent `INCRBY`, timed out after 1 s, and sent it again on a new connection. Both were applied.

**Cause.** The gateway knew that a client had waited only if it had seen that itself. After a pause it read the command and the close together, as it does for
a client that sends and leaves at once.

**Fix.** It asks the kernel, through `TCP_INFO`, how long after its last bytes the client closed. If that is 100 ms or more, commands that have not begun are
refused, and those that have are remembered. A write that was in flight when the pause began needed
[a further fix](long-pipeline-resent-in-a-stall.md).

**Cost.** One system call for a read that comes 100 ms or more after the connection's last.

**Test.** `GatewayOnCluster.RunsNoCommandWhoseClientTimedOutWhileTheGatewayWasPaused` and `tests/repros/paused-gateway-applies-twice.py`.
