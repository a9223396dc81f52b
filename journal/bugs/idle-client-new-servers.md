# `idle-client-new-servers`, `client-that-knew-many-servers`, `client-grows-with-restarts`, `expiry-after-new-servers` and `metrics-after-new-servers`

**Found by** earlier independent tests.

**How it showed.** After a cluster had moved to new servers, idle clients, the keepers' expiry and their metrics never found it again, or took over 25 s. A client also grew by 21 MiB over 90 restarts of a server.

**Cause.** A client asked only the addresses that it had started with or had once seen, and never dropped any of them.

**Fix.** One list, `remote/roster.h`, holds the addresses of the latest views and of the configuration, which is read again when they do not answer. Connections to servers that no view names are freed.

**Tests.** The story `AnIdleClientOutlivesEveryServer`, and the five scripts.
