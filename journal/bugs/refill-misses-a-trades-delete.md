# `refill-misses-a-trades-delete` and `refill-names-what-it-tears`

**Found by** an independent test of the archive.

**How it showed.** A synced trade deleted a key, its client went idle, and the anchor's group was lost and refilled. All 8 deleted keys went on answering "lost", and scans failed. After a later cold start, each sword was with both players.
A scan that failed after a restore with `--allow-torn` had been seen earlier.

**Cause.** An intent whose anchor was lost stays until a restore writes its key. The cut left out every key that came out absent, so the refill wrote nothing there. That hit finished deletes and undone inserts.

**Fix.** The cut keeps such keys, and a refill deletes them. Like all its writes, that changes only a key that is lost.

**Cost.** A refill also sends a delete for each key that has expired.

**Tests.** Both scripts, and the story `ADecisionIsLostBeforeItsDeleteIsFinished`, with the mutant `cut_drops_absent_keys`. The second script is statistical, and passed its one run without the fix. `torn-insert-stays-lost` leaves nothing to chance, and was seen to fail without the fix.
