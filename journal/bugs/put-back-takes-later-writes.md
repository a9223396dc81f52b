# `put-back-takes-later-writes`

**Found by** an independent test. It is **open**.

**How it showed.** After a keeper had stalled for 1.5 s within a pass, `restore --at` gave values that were written that long after its time.

**Cause.** A batch bears the time at which its pass began.

**Fix.** Counting a pass only if a later one began by that time passed the script. But the files name an idle shard's passes only once a second, so it left out writes that had been synced just before that time, which two tests rightly demand. It was undone. A fix must store when a pass ended. Renumbering a slow pass would let a sync take it for one that began after its write.

**Test.** The bug's script, which is expected to fail.
