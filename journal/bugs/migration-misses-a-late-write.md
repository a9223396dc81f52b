# migration-misses-a-late-write

**Found by.** CI, in `Migrate.MovesInAndBackUnderWrites…/OneServer`. With six runs on four cores it failed 3 times in 432.

**How it showed.** After a migration had been killed and started again, one key that the source had deleted was still in the target.

**Cause.** A log of every request showed it for a move into Tessera. The killed process had a put in flight. The next process scanned the target and did not find the key.
A second failover, 1.6 s after the put, replayed it. The store promises just that: a write whose client dies takes effect in full or not at all, but perhaps later.
The migration assumed that its predecessor's writes were over. One of the three failures was in the other direction, with the stray key in Redis, and was not traced.

**Fix.** The fault lay in the migration, which is removed because no fix rests on it.
