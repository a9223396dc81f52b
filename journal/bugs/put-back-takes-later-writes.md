# `put-back-takes-later-writes`

**Found by** an independent test.

**How it showed.** After a keeper had stalled for 1.5 s within a pass, `restore --at` gave values that were written that long after its time.

**Cause.** A batch bears the time at which its pass began.

**Fix.** A pass counts only if a later one began by that time. The cut of a shard with transactions had that rule already.

**Test.** The script.
