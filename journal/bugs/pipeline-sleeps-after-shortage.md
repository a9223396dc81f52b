# pipeline-sleeps-after-shortage

**Found by.** An independent test of the client.

**How it showed.** A pipeline that was held back in a shortage of memory stayed asleep after it, and was closed after 60 s with writes unanswered.

**Cause.** Reading was turned off in the shortage, and nothing woke the connection when that ended.

**Fix.** A connection that has stopped reading checks again on a timer. If it stays stuck for the timeout, its backlog is refused.

**Cost.** None.

**Test.** `tests/repros/pipeline-sleeps-after-shortage.py`. It waited for the gateway to pass its limit, which no longer happens, so it now waits for
the quarter at which connections slow down.
