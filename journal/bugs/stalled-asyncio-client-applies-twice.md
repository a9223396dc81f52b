# stalled-asyncio-client-applies-twice

**It is open, and the gateway cannot fix it without refusing plain use.**

**Found by.** An independent test of the fix for [stalled-client-applies-twice](stalled-client-applies-twice.md), which left this hole.

**How it shows.** The loop of redis-py's asyncio client is blocked for a second, with a timeout of half that. Its `INCRBY 100` gives 200 in most games.

**Cause.** On waking, asyncio reads the socket and fires the timeout in one turn. So it closes in order, with nothing unread, and sends the command again.
That is [a reply lost on the way](reply-lost-on-the-way.md), inside the client.

**Why it cannot be told.** Two programs were traced with `strace`. Each started an `INCRBY` and blocked its loop for a second. One had a timeout and retries.
The other had neither: it awaited its reply, closed, and made a second credit. Their calls on the sockets were the same, in order and in bytes sent.

| call | resend | second credit |
|---|---|---|
| send `INCRBY gold 100` | 0 ms | 0 ms |
| receive the whole reply | 1,003.5 ms | 1,000.8 ms |
| close | 1,004.0 ms | 1,001.7 ms |
| connect | 1,008.7 ms | 1,009.0 ms |
| send `INCRBY gold 100` | 1,016.5 ms | 1,018.4 ms |

The first needs a refusal and the second needs its write applied. Any rule gives both the same answer.

**What was tried.** A stalled client's orderly close was counted as a timeout, and the script passed. That refused the second program above, and three more
that had no fault: [a recurring job](late-reader-is-refused-run-after-run.md), without end, [a job after a half-close](half-closer-refuses-the-next-job.md)
and [a write after a late close](close-long-after-reading-refuses-a-write.md). It was undone before a release had it.

**What was rejected.** None of these was built.

- Not remembering a write that was refused would still refuse every second run of the job. A resend that stalled again would apply twice.
- Counting a close only if the peer's socket has gone, or only just after a look, would mend the other two cases and leave the job refused.
- Remembering only for a moment, or only for the same process, would pass the job's script, whose runs are processes 300 ms apart. It would still refuse a
  worker that connects for each job, as the table shows, and miss a resend that backs off.
- Withholding a reply's last byte helps only once a stall has been seen, and this reply has left by then.

**Test.** `tests/repros/stalled-asyncio-client-applies-twice.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
