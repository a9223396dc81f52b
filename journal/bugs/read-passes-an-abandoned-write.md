# `read-passes-an-abandoned-write` and `two-abandoned-writes-swap`

**Found by** an independent test of the gateway. Both are open, and both need a gateway with several threads.

**A read passes.** A client closes a connection with a write under way, and reads the key on another. If the first one's thread is busy, the read finds the old value, and the write lands afterwards. A client that takes that for proof that its write was not applied sends it twice. Only writes wait for [a close that its thread has not seen](unseen-close-undoes-a-later-write.md).

Making reads wait too would cost each a system call, and any close on a thread that runs a long script would stop the reads of every key on all threads. `UnseenClose.ALaterWriteWaitsForAThreadThatHasYetToReadTheFirst` forbids that. Waiting only for connections that have a write or unread bytes would be narrower, but other threads cannot see that today. Neither was built.

**Two writes swap.** Two writes of one key that are both given up within a few milliseconds landed in reverse order in 16 of 100 tries, and in none at 15 ms apart. The likely cause, which was not proved, is that `Connection::note_close` dates each by the kernel's tick.

**Meanwhile.** Send a write that has timed out again with `ONCE`, and do not judge by a read. Keep a client's timeout well above 10 ms.
