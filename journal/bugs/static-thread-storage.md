# static-thread-storage

**Found by.** A review.

**How it showed.** The library failed to load after three copies of libgomp.

**Cause.** The pool's free lists lay in static thread storage, of which little is left for a library that is loaded late.

**Fix.** Only one pointer lies there.

**Cost.** A thread allocates its lists when it first uses the pool.

**Test.** `GuestLibrary.TakesLittleStaticThreadStorage`. There is no script.
