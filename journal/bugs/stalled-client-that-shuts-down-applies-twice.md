# stalled-client-that-shuts-down-applies-twice

**Found by.** A review of the change that made [an orderly close](late-reader-is-refused-run-after-run.md) count no longer. An independent record confirmed it.

**How it showed.** A local client stalled past its timeout with its reply unread, and called `shutdown` before `close`, as Java's sockets do. Its resend applied twice in 13 of 80 rounds with a
plain socket, and in 19 of 40 with Java. On 0.3.0 it was 39 of 40.

**Cause.** The gateway judged the client once, at the end of its stream. The reset that shows the unread reply came a moment later.

**Fix.** After the end of a stalled client's stream, the gateway keeps the socket for 100 ms, and takes a reset in that time for a timeout. Sending a further reply ends the wait, since that reply could draw a reset too.

**Cost.** A stalled client that closes only its sending side sees the gateway's close up to 100 ms later. A client that is held up for longer between its `shutdown` and its `close` is still missed, like any whose close is held back.

**What was tried.** Asking the kernel at the end of the stream whether replies are unread passed the script. It also brought back [half-closer-refuses-the-next-job](half-closer-refuses-the-next-job.md).

**Test.** The script. A unit test would have to close within those 100 ms, and so could fail by chance.
