# `poll-once-a-tick`

**Found by** an independent test of the clients' record.

**How it showed.** For a loop that polled 20 times a second, the median get took 5 ticks and the median put 18, where the manual said 2 and 4.

**Cause.** It was not traced in 0.1.0.

**Fix.** The client's engine has since been rewritten, and the script now gives medians of at most 2 and 3 ticks. [The engine](../client-engine.md) describes it.

**Tests.** The script.
