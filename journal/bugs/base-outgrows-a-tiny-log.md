# A base began again for ever beside a tiny log

**Found by** the simulator's seed 8812362517. Real logs are too large for it.

**Cause.** With a log of 8 KiB, one step of a base was more than a stream may queue.

**Fix.** A step is no larger than the log.

**Test.** That seed, on the source on which it was found.
