# `sync-overtakes-a-held-trade`

**Found by** an independent test of the archive.

**How it showed.** Behind a burst of saves, the sync of a trade's second key ended before the trade had begun. A power cut then took 10 of 10 confirmed trades.

**Cause.** The library holds the requests that the store refuses as busy, and kept their order only within the shard of each one's first key. A plain write of the second key could overtake the trade in the same way.

**Fix.** A held transaction waits for the shards of all its keys, and whatever names one of those keys waits behind it (`Driver::feed`). Marking all its shards as busy was rejected, because one shard that is out would then stop the writes of healthy ones.

**Cost.** A set of the held transactions' keys is built each time that held requests are offered.

**Tests.** `Sync.StaysBehindATradeThatWaitsForAnotherKeysShard`, and the script.
