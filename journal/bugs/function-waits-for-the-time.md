# `function-waits-for-the-time`

**Found by** the script `gateway-locks-lapse-early`.

**How it showed.** A transaction with a function failed while the clocks had no majority, although it needed no time.

**Cause.** It waited for the cluster's time before it read any key.

**Fix.** It goes on without the time, unless an expiry or a request id is involved.

**Cost.** While the clocks disagree, it first waits for 100 ms.

**Test.** The story `AFunctionRunsWhileTheClocksAreSplit`.
