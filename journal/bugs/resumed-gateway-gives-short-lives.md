# resumed-gateway-gives-short-lives

**Found by.** A review of the gateway's use of the cluster's time.

**How it showed.** A gateway's clocks missed ten minutes, as those of a suspended virtual machine do. Its first `SET` with `EX 300` was answered `OK`, and the key was gone at once.

**Cause.** The gateway added the life to `tessera_time_ms`, which never waits, and so rests on the last reading of the servers' clocks, however old.

**Fix.** A plain `SET` hands the life to the store. Every other write adds it to the time that [its update is shown](tied-clock-resets-a-counter.md). The store plans no write without
a recent reading. `TTL` is computed after its read, which has brought one. `TIME` asks no server, so it can be wrong until the gateway's next request, at most a second later.

**Cost.** None.

**Test.** `Commands.ALifeCountsFromTheStoresTimeAndNotFromAnOldReading` and `tests/repros/resumed-gateway-gives-short-lives.py`.
