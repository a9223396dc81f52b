# stalled-client-applies-twice

**Found by.** A check of the argument in [reply-lost-on-the-way](reply-lost-on-the-way.md).

**How it showed.** The event loop of an ioredis client was blocked for longer than its `socketTimeout`. Its timer fired before it read the reply,
which had come at once, so it closed and sent its `INCRBY` again. That gave 200. A stall in the middle of a pipeline applied 2,047 writes twice.

**Cause.** The gateway remembered a client's writes only if a reply was late. It took a prompt reply as received when it left.

**Fix.** A connection keeps its writes until their replies have been read. It asks the client's socket for that, 100 ms after a reply. A client that
has read nothing for so long has stalled, and if it then resets the connection, the writes that it had not read are remembered. Three things keep
innocent clients out of that.

- Jedis builds a pipeline with its replies unread, reads them all in a moment, and closes with a reset. So the gateway withholds the last byte from a
  stalled client until it is seen to read again. One that resets without that byte has surely missed a reply.
- A sender that never reads would have had every second `INCR` refused, or all of them. So a connection counts only once it has read a reply.
- Equal writes of others do not wait for news of a stalled client, as they do after a late reply. The sockets of stalled clients are in one epoll
  set, and a pipeline's first write waits only while one of them has a reset that its thread has not handled.

Three ioredis games of 2, 20 and 200 players were blocked and paused at random for 25 s. In 23 reconnections 885 `INCR`s had applied twice. With the
fix, in 22 reconnections none did, and none was missing.

**What is left.** A client whose socket the gateway cannot ask is [still open](stalled-remote-client-applies-twice.md). So is one that stalls
before it has read any reply, which is byte for byte a sender that never reads, and one that
[reads its reply as it times out](stalled-asyncio-client-applies-twice.md).

**Cost.** A connection that writes asks the kernel about ten times a second, and up to 40 times while its client has stalled. With
[hidden-close-is-told-not-applied](hidden-close-is-told-not-applied.md), on a busy machine, a write took up to 7% more of the gateway's CPU time
under `redis-benchmark`. On connections that write five times a second it took 58 µs in place of 39. A client that stalls for 100 ms before its last
reply, then reads it and resets before the gateway looks again, is [taken for one that has timed out](hitch-before-a-reset-refuses-the-next-job.md).

**Test.** `Uptake.*`, `Stalling.*` and `tests/repros/stalled-client-applies-twice.py`. `late-reader-refuses-the-next-job.py` has the innocent clients.
