# `new-client-stalls-healthy-shards`

**Found by** an independent test of the client libraries.

**How it showed.** A client that opened while one group was paused had over 80% of its writes to the other refused.

**Cause.** Writes were charged to nothing while their shard had no view, so they took all the room for requests in flight.

**Fix.** The shards without a view share one allowance, like that of a log.

**Cost.** Such a client gets `TESSERA_BUSY` for those shards after 1 MiB.

**Tests.** The story `AClientOpensWhileAGroupIsSilent` with its mutant, and the script.
