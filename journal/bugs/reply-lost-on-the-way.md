# reply-lost-on-the-way

**It is open, and the gateway cannot fix it.**

**Found by.** A run of clients with short timeouts against a gateway that was paused again and again.

**How it shows.** The gateway answers an `INCRBY`, a proxy takes the reply, and the client times out before it has it. The client sends the command again, and it applies twice.

**Cause.** The gateway sees a command, an acknowledged reply, an orderly close, and the same command on another connection. That is byte for byte what it sees of a client that has its reply and means to
add again, and the Redis protocol has no request id to tell them apart. A close that a proxy or a slow link delays by hundreds of milliseconds hides a timeout in the same way, until the resend has run.

**What was tried.** Without a proxy, a reply that was left unread draws a reset, and the gateway [uses that](reset-close-refuses-the-next-job.md). Remembering every write whose client closes after a late reply was
considered. It would fail as many innocent writes after each failover, and still miss a reply that left in time.

A reply cannot be made to prove its own arrival either: the protocol has no message that a client must answer, and a proxy acknowledges and closes for a client that has gone just as for one that has not.

The argument was checked again. It holds for a proxy, whose socket reads and acknowledges every reply. It did not hold for a reply that the network drops, because the gateway sees that nobody has acknowledged it.
That part is [fixed](dropped-reply-applies-twice.md).

Behind a slow proxy, 11 of about 950 resends in three runs of a fuzzer applied twice. In the four that were traced, the proxy had acknowledged every reply and then closed in order.
The double applies on direct connections had [another cause](timeout-as-the-gateway-resumes.md).

**Test.** `tests/repros/reply-lost-on-the-way.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
