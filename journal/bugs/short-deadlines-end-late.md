# `short-deadlines-end-late`

**Found by** an independent test of the bindings.

**How it showed.** While a home was silent, gets with a deadline of 2 ms ended after 25 ms.

**Cause.** The timer that ends requests was armed up to 25 ms ahead, and a new request with an earlier deadline did not move it.

**Fix.** Every new deadline moves the timer forward.

**Tests.** The story `ShortDeadlinesFollowEachOther`, and the script.
