# stalled-pool-applies-twice

**Found by.** An independent test of the fix for [stalled-counter-applies-twice](stalled-counter-applies-twice.md), which left this hole.

**How it showed.** An ioredis game stalled with 100 equal `INCR`s unread on each of four connections. The counter ended up to 22 too high in 19 of 20 games.

**Cause.** Each connection leaves 32 writes that anyone can claim, and a resend needs one of those to be recognised. The first to reconnect claimed the others' too.

**Fix.** A connection that has had 32 refused takes from the rest first.

**What was rejected.** Always taking from the rest first would skip the claims by which a whole pipeline is followed, so those still go first.

**Cost.** None.

**Test.** The script.
