# `restarting-keeper-cuts-nobody`

**Found by** an independent test that replayed public reports.

**How it showed.** One of two keepers lived for 0.7 s at a time, while short-lived clients exited without closing. Their chunks were never taken back, and puts failed.

**Cause.** Only a shard's present worker knows how long a chunk has been open, and half the shards changed hands at each start and each death. No worker lasted 3 s.

**Fix.** A keeper's pulse tells its age. One that is younger than twice `open-chunk-ms` plus a second takes no shards while a fit keeper is over 2 s older. Without that margin,
keepers that start together would hand their shards to the first to come of age, and back.

**Cost.** A restarted keeper gets its share after 7 s, or at once if the others die.

**Tests.** The story `AKeeperKeepsRestarting`, and `tests/repros/restarting-keeper-cuts-nobody.py`.
