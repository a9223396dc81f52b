# `waitaof-confirms-the-empty-key`

**Found by** an independent test of 0.5.0.

**How it showed.** `WAITAOF` answered 1 for the empty key, which was not archived, and was gone after a power cut.

**Cause.** A sync of all shards takes an empty key for no key.

**Fix.** The gateway marks a sync that names a key as its own, and the library then judges an empty one too. A program's own sync of all keys may still name none, and the header now says so.

**Tests.** `GatewayOnCluster.WaitsForTheArchivers`, and the script.
