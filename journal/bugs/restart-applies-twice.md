# restart-applies-twice

**Found by.** An independent test of the gateway.

**How it showed.** Across eight restarts by SIGTERM, two clients that send unanswered commands again had more `INCR`s applied than they were told of:
3,422 for 3,181 in one run.

**Cause.** The gateway closed a socket as soon as the last reply was in the kernel. The client's next command drew a reset, which failed its writes
and dropped replies that were still queued.

**Fix.** A connection that the gateway ends, for a stop, a `QUIT` or malformed input, closes only its sending side, and reads and drops what follows.
The socket closes when the client closes, or when the kernel shows that every reply has been read and nothing has moved for a second. Before that, a
stopping gateway refuses commands until the client pauses, because a client whose pipeline ends in a closed connection sends all of it again.

**Cost.** A stop takes a second with a client that was active just before and stays open, the timeout with one that never pauses, and 10 s with one
that reads nothing. That last one can still lose replies.

**Test.** `Stopping.DrawsNoResetWhileAReplyIsUnread` and `tests/repros/restart-applies-twice.py`.
