# hitch-before-a-reset-refuses-the-next-job

**It is open.** It is what the fix of [reset-close-refuses-the-next-job](reset-close-refuses-the-next-job.md) leaves.

**Found by.** That bug's script, which failed once at a load average of 80. That run left no trace, and the load alone did not repeat it.

**How it shows.** A job reads every reply and closes with a reset. The next equal job gets `UNKNOWN` for all its writes. No answer is wrong.

**Cause.** The servers and the gateway were each paused for 150 ms at several points of a job of 3,000 writes. A pause that ended 17 to 32 ms before the last
reply failed all of the next job, and one that ended 500 ms or more before failed none. A client may be giving up just as so late a reply arrives, and its
close is then a reset too. Since [stalled-client-applies-twice](stalled-client-applies-twice.md) was fixed, a pause of the client itself at that point does the same.
That counts until the gateway next asks the client's socket, which is up to 10 s later after a long pause. A job that pauses and resets in each run is
[refused for as long as it recurs](late-reader-that-resets-is-refused.md).

**What was rejected.** The gateway could trust a client that it has seen read the late reply. But a proxy on its machine reads that too, and then passes on
the reset of a client that has timed out, whose resend would apply twice.

**Test.** `tests/repros/hitch-before-a-reset-refuses-the-next-job.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
