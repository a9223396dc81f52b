# deaf-senders-hang-the-gateway

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which caused it. No release had it.

**How it showed.** 100 connections sent 14,000 `INCR`s each without reading, and closed. Another client's write waited for 11.5 s.

**Cause.** Each of their small pipelines was remembered by itself. Past a million writes, each addition searched all of those for a trail to cut, under the
lock that every write takes.

**Fix.** The trails that can be cut are kept in the order of their lengths. That alone left a wait of 1.1 s, and the overflow then put every `INCR` in doubt for 5 s. So unread writes
may take only part of the table.

**Cost.** Past 262,144 unread writes in 5 s, a stalled client's resend applies twice, as it did in 0.3.0.

**Test.** `tests/repros/deaf-senders-hang-the-gateway.py`.
