# gateway-assigns-to-an-empty-deque

**Found by.** A sanitized gateway, under clients that stall, reset, half-close and pipeline while servers die. No release had it.

**How it showed.** The gateway ended with "applying non-zero offset 8 to null pointer" as soon as a client that had stalled reset its connection.

**Cause.** `std::exchange` assigns to the deque that it has just moved from, and Boost's deque then computes with a null pointer. An ordinary build came to no harm.

**Fix.** The pipelines are taken off the deque one by one.

**Cost.** None.

**Test.** `Stalling.OnlyTheWritesWhoseRepliesWereUnreadAreRemembered`, in the `asan` build.

**What was not reproduced.** That run was looking for the cause of a gateway that had once vanished under faults, and this is unlikely to be it. No gateway ended in 361 further faults with sanitizers, nor in 75 without,
and reading the code for lifetimes and uncaught exceptions found nothing.
