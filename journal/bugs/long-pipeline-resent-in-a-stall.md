# long-pipeline-resent-in-a-stall

**Found by.** An independent test of the gateway's fixes.

**How it showed.** An `INCRBY` ahead of 30 MB of `SET`s applied twice when the cluster stalled and the client timed out and sent all again, in 4 of 4
runs.

**Cause.** The gateway had stopped reading, so the client's close waited behind bytes that it had not sent, and the gateway never saw it leave.

**Fix.** The gateway no longer takes an open socket for a client that is there. `Presence` keeps the time at which each client was last seen: with its socket open
and nothing left to send, or by a reply that was acknowledged and drew no reset for 100 ms. A connection announces its first write and its first unanswered one with that time, before any write
that must not be repeated begins, and then looks at its client. A connection that starts with the same write waits until the other client has been seen after
its own arrival, or has gone. A resend arrives after the first client's close, so either it finds the announcement, or the look that follows the announcement finds
the close or the unread bytes that may hide it.

That also covers a resend that one thread reads before another has seen the close, and a client that times out just as its reply arrives: a pipeline stays announced for 100 ms after a late reply, and is remembered if that draws a reset.

Eight clients with timeouts of 300 ms and pipelines of up to 40 MB were run while the gateway or the cluster was paused 40 times. In three such runs about 1,200 pipelines were sent again, and 12 applied twice.
Eleven were behind a slow proxy. In the six that were traced, it had passed on a close or a reset late, or had taken the last reply just as its client gave up. See [reply-lost-on-the-way](reply-lost-on-the-way.md), and for the one on a
direct connection [timeout-as-the-gateway-resumes](timeout-as-the-gateway-resumes.md).

**What was rejected.** Reading on without limit breaks `--buffer-memory`. Answering `UNKNOWN` without waiting would fail every client that shares a counter with a
bulk load. A keepalive draws no reset from a closed socket that has bytes to send. Looking up the peer's socket works only on one machine, and not behind a proxy.

**Cost.** Each write takes a lock and reads the clock, and a pipeline with an `INCR` or the like takes the lock twice more. A busy connection asks the kernel for its
state every 25 ms, or every 2 ms while such a pipeline is over 100 ms old. `docs/gateway.md` lists the writes that wait.

**Test.** `HiddenClose.*`, `Presence.*` and `tests/repros/long-pipeline-resent-in-a-stall.py`.
