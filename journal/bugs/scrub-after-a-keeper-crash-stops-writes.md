# A scrub after a keeper's crash stopped writes

**Found by** an independent test of the scrub's new comparison of slots, which caused it.

**How it showed.** A keeper died between a fold's checkpoints and its live slots. The next scrub then held up folding for 14 to 50 s, and puts failed.

**Cause.** Every slot of that fold differed between the two copies. The scrub read their records one after another, under the lock that folding needs.

**Fix.** It reads up to 4,096 of them together.

**Tests.** The script of this name, and `Jobs.AScrubAsksTheRecordsOfManySlotsTogether`.
