# `flushdb-misses-a-timed-out-write`

**Found by** an independent test of the fix of [unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md).

**How it showed.** A client gave up on a long `MSET`, and cleaned up with a `FLUSHDB`. That ended OK, and 2,000 keys were left.

**Cause.** Only the flush's deletes waited for holds, and its scan did not find keys that were yet to be stored.

**Fix.** A flush waits for all holds from before its turn, and then begins its walk.

**Cost.** It gets `UNAVAILABLE` if those outlast the timeout.

**Tests.** `Abandoned.AFlushRemovesWhatAnEarlierWriteStores`, and the script.
