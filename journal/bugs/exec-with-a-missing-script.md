# `exec-with-a-missing-script`

**Found by** an independent test of the gateway.

**How it showed.** A `MULTI` took the coins, and its `EVALSHA`, which was to hand over the goods, got `NOSCRIPT`.

**Cause.** The rest of the transaction ran, as on Redis. But here anybody's scripts can push one out of the cache.

**Fix.** A missing script ends the whole `EXEC`, which applies nothing and leaves its request id unused. An `EXEC` changes the cache only as it ends, so each of its runs finds the same scripts.

**Cost.** It departs from Redis.

**Tests.** `CachedScripts.OneThatIsMissingEndsItsWholeTransaction` and `CachedScripts.ATransactionThatRunsAgainFindsThemAsTheyWere`.
