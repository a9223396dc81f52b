# `failed-allocation-forgets-unknown-writes`

**Found by** an independent test of the client. 0.3.0 has it too.

**How it showed.** An allocation failed while a put was in flight, so the put ended as unknown. The same client then erased the key, and was told that it was absent. The home crashed, and the key was there.

**Cause.** After a failed allocation the library discards its store and opens another. That lost the list of abandoned records, and the writes in flight were never added to it. So the next write did not outbid the put's record, and the failover replayed it.

**Fix.** The list belongs to the driver, and passes from store to store. A write that is destroyed with a logged record leaves that record there. No memory may be had at that moment, so it fills in a note that it allocated before it logged. The next store takes in the notes before it opens.

**Cost.** Each write that logs takes one more block from the pool. The values of the lost writes stay in memory until the next store is made, usually 100 ms later.

**Test.** The script.
