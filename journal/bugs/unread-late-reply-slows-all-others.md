# unread-late-reply-slows-all-others

**Found by.** An independent test of the fix for `late-close-applies-twice`, which caused it. No release had it. This also covers
`sender-that-never-reads-slows-others`.

**How it showed.** One client left a late reply to an `INCR` unread, and stayed connected. For as long as it did, every equal `INCR` of other clients
waited up to 25 ms.

**Cause.** Its pipeline stayed announced without limit, and others waited for the next look at its socket.

**Fix.** After a second, nobody waits for such a client while it is idle, though its writes are still remembered if it closes. If it sends more, it
has not given up, and the pipeline ends.

**Cost.** If a client takes over a second to close after its timeout, its resend can overtake the news of that close on another thread.

**Test.** `Presence.AClientThatLeavesALateReplyUnreadHoldsUp…` and the scripts of the two names.
