# gateway-assigns-to-an-empty-deque

**Found by.** A sanitized gateway, under clients that stall, reset, half-close and pipeline while servers die. No release had it.

**How it showed.** The gateway ended with "applying non-zero offset 8 to null pointer" as soon as a client that had stalled reset its connection.

**Cause.** `std::exchange` assigns to the deque that it has just moved from, and Boost's deque then computes with a null pointer. An ordinary build came to no harm.

**Fix.** The pipelines are taken off the deque one by one.

**Cost.** None.

**Test.** `Stalling.OnlyTheWritesWhoseRepliesWereUnreadAreRemembered`, in the `asan` build.
