# late-reader-that-resets-is-refused

**It is open.** It is a cost of the fix of [stalled-client-applies-twice](stalled-client-applies-twice.md), so release 0.3.0 does not have it.

**Found by.** A check of the fix for [late-reader-is-refused-run-after-run](late-reader-is-refused-run-after-run.md), with a job that closes with a reset.

**How it shows.** A job on the gateway's machine sends an `INCR`, computes for 300 ms, reads its reply and closes at once with `SO_LINGER` 0. Of 25 runs, 300 ms apart, only the first was applied.
The others got `UNKNOWN`. No answer is wrong.

**Cause.** The gateway last saw the reply unread, and the reset takes the client's socket away, so it cannot ask again. A client that timed out with the reply unread leaves
[the same packets](stalled-remote-client-applies-twice.md). Each refused run ends in the same way, which starts the 5 s again.

**What was rejected.** Not counting such a reset would let every stalled client's resend apply twice, which is worse. Not remembering a refused write would still refuse every second run,
and a resend that stalled again would apply twice. Neither was built.

**Test.** `tests/repros/late-reader-that-resets-is-refused.py`, which is expected to fail.

**Since then** the caller can say, with `ONCE` or `CLIENT NO-RESEND`, and the script tests that. For bare commands this is a stated limit. See `gateway-once.md`.
