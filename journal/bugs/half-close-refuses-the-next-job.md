# half-close-refuses-the-next-job

**Found by.** An independent test of the fixes. The fix of `busy-client-resend-applies-twice` caused it, and no release had it.

**How it showed.** A job streamed `INCRBY`s for half a second, closed its sending side and read every reply. The next equal job got `UNKNOWN` for all of them. A large `SET` behind an `INCR`, followed by such a close, got `UNAVAILABLE`.

**Cause.** A connection that closed late ended before its last replies could show that the client was there. And the time that a client spent sending counted as waiting.

**Fix.** Such a connection stays open until its last replies have been acknowledged for 100 ms, and its writes are remembered only if that does not happen within 400 ms. A wait counts only while a whole command is unanswered.

**Cost.** Such a client sees the end of the stream about 150 ms after its last reply.

**Test.** `Presence.TimeSpentSendingIsNoWait` covers the second half, and `tests/repros/half-close-refuses-the-next-job.py` both.
