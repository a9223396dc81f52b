# A TLS close went unseen

**Found by** an independent test, with redis-py's asyncio client. It is `tls-close-goes-unseen`.

**Cause.** asyncio sends a `close_notify`, and keeps TCP open until the peer answers. The gateway asked only the kernel whether a client had closed. So a blocking pop took a job for a client that had left, and a resent `INCRBY` applied twice.

**Fix.** `ClientSocket::state` asks the TLS stream too, which reads up to 32 KiB ahead for that. A look at the next record alone missed an end behind an unread command. The close is dated by the last data, since such a packet need not renew the kernel's age of the last acknowledgement.

**A second cause.** `CloseWatch` tells other threads of a close by epoll, which cannot see into TLS. Until the connection's own thread had looked, a later write on another thread did not wait for it.
A timed-out `MSET` undid the client's later, confirmed `SET` in 15 of 48 pauses of a gateway on a busy machine.

**Its fix.** `CloseWatch` takes any input of a TLS socket for a close, until the connection's thread has decrypted it. The same run then undid none of 48. `tls_close_test.cpp` forces each order of events.

- Input that has left the kernel no longer shows in epoll, so each decryption is announced before it begins. A close stays announced until its connection holds its keys.
- A read vouches only for the looks from before it, since a close may have come just behind it.
- Others wait for the bytes that had arrived, and not for an empty socket, which a bulk load might never leave.
- A connection that is not being read would hold up every write. It holds its own writes' keys instead, as if its client had left, and only the end of its stream is watched.

Refusing a write that is first read with its `close_notify` would have left out one that began just before the stall. Telling that record by its size would fail with padding.

**Cost.** Plain connections make the same system calls as before. These are thousands of requests a second over TLS, in two alternating runs of `redis-benchmark` against two threads. The machine was saturated, so they are rough.

| load | before | after |
|---|---|---|
| `SET`, 1 connection | 5.8, 5.4 | 5.9, 4.4 |
| `SET`, 8 connections | 12.5, 14.6 | 12.2, 11.8 |
| `SET`, 50 connections | 18.3, 21.2 | 17.6, 16.3 |
| `SET`, 50 connections, pipelines of 16 | 56, 53 | 39, 47 |
| `GET`, 50 connections | 25.0, 23.4 | 24.7, 22.3 |

A thread that is held up now also delays the other threads' writes as soon as one of its TLS clients sends anything. Before, it took a close.
So does a client that keeps its socket full. Beside one of those and one that kept reconnecting, a lone writer's median went from 0.14 to 4.2 ms, and its slowest `SET` from 19 to 23 ms, in one run.

**What is left.** While a connection is not being read, a `close_notify` behind more than 32 KiB goes unseen, as the end of a plain stream does behind a full socket. The commands of that backlog that have yet to begin are not ordered before the client's later writes.

`close-hides-behind-a-backlog` shows it. Decrypting further ahead only moves the limit, and takes the memory whose lack has stopped the reading. A close that is still in the client's own buffer shows nowhere. Refusing the backlog of every connection that has waited would fail bulk loads at each failover.

**Later.** `CloseWatch` has given way to [the rule for closed connections](../closed-connections.md), under which no write waits for another connection's input.
