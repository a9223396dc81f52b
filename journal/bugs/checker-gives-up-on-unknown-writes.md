# `checker-gives-up-on-unknown-writes`

**Found by** fresh seeds of the simulator's profile `losses`, two in 850.

**How it showed.** The checker of transactions ran out of steps, so those runs proved nothing.

**Cause.** An accepted loss leaves many unknown writes, and the search visited each state once for every subset of them.

**Fix.** A state is skipped if it has been reached with a subset of the same unknown writes, since an unknown write need never take effect. The checker allows the same histories as before, and the product is unchanged.

**What failed.** With 40 million steps, one of the two seeds passed and the other met the watchdog.

**Test.** `Serial.ManyUnknownWritesAreDecided` gave up before the fix. The two seeds were of an older commit, and were not run again.
