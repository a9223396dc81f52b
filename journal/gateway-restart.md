# Restarting a gateway under load

**Problem.** One orderly restart under 20 ioredis clients gave 44,456 errors. A stopping gateway refused commands until its client paused, since a client whose pipeline is cut sends all of it again.
But a client that is refused in 50 µs and tries again never pauses. `restart-storms-clients` counted 177,040 errors in three restarts.

| option | verdict |
|---|---|
| Close at once, after the replies that are due. | Not built. That was `restart-applies-twice`. |
| Delay each refusal. | Not built. It still fails one command on each connection, which could have run. |
| Serve until the client pauses, or the timeout. | Not built. A busy client still never pauses, and is cut at a random point, now with its pipeline half applied. |
| Hold every command until the client pauses. | Not built. A client that streams would stall for 2 s. |
| **Serve, but hold the latest command until another follows or the client has paused for 100 ms.** | Chosen. The same script counted no error, and 11,680 increments stored for 11,680 replies. |

A client that waits for its replies must now pause, so its connection ends between two pipelines, about 100 ms after the signal. One that streams is delayed by the gap to its next command, and is cut after the timeout,
with a reply for every command that ran. A connection inside `WATCH` or `MULTI` is not ended at a pause, because ioredis would send the rest on a new connection, without the watch.

**The gap.** No process listens between the stop and the next start. ioredis waits that out, but PHP and redis-py 4 fail each connection. `SO_REUSEPORT` would let a gateway of another cluster share the port unnoticed, and
systemd does not overlap two instances anyway. So the gateway takes its socket from systemd if it is given one. `restart-refuses-connections` plays systemd's part. The unit file has not run under a real systemd.

**What is left.** A client that neither checks nor retries a closed connection sees one error on it, as after any restart of Redis.
