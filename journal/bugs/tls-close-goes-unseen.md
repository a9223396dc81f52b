# A TLS close went unseen

**Found by** an independent test, with redis-py's asyncio client. It is `tls-close-goes-unseen`.

**Cause.** asyncio sends a `close_notify`, and keeps TCP open until the peer answers. The gateway asked only the kernel whether a client had closed. So a blocking pop took a job for a client that had left, and a resent `INCRBY` applied twice.

**Fix.** `ClientSocket::state` asks the TLS stream too, which reads up to 32 KiB ahead for that. A look at the next record alone missed an end behind an unread command. The close is dated by the last data, since such a packet need not renew the kernel's age of the last acknowledgement.

**What is left.** `CloseWatch` tells other threads of a close by epoll, which cannot see into TLS. Until the connection's own thread has looked, a later write on another thread does not wait for it.
The same test then showed that: a timed-out `MSET` undid the client's later, confirmed `SET` in 1 of 12 pauses of the gateway, and in none of 18 without TLS.
The cure is for `CloseWatch` to take any unread input on a TLS socket for a possible close, until that thread has looked. It must be armed again after each read, and cope with a connection that is not being read. That is not built.
Refusing a write that is first read with its `close_notify` would leave out one that began just before the stall.
