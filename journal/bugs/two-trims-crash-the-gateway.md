# two-trims-crash-the-gateway

**Found by.** CI, in its tsan stage.

**How it showed.** A gateway's worker died in `malloc_trim`, reading address 8.

**Cause.** By reading: the sanitizer replaces malloc, so the C library's heap is first set up by `malloc_trim`. That is not thread-safe, and two
workers called it at once. The gateway's own program sets the heap up before it starts threads.

**Fix.** One thread trims at a time.

**Cost.** None.

**Test.** The gateway's tests under tsan, which met it once. It has no test of its own.
