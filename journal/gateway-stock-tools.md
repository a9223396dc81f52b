# Stock tools on the gateway

**The problem.** `INFO` had no keys and no memory, so `valkey-cli --stat` and the Prometheus exporter showed none. `--bigkeys` stopped at `READONLY`. A stream of one-off `EVAL`s pushed loaded scripts out. In a container with two cores and 512 MiB, a gateway took eight threads and 1 GiB.

**`INFO`.** The library knows neither number, and `DBSIZE` walks the whole cluster. So the program hands the gateway a function that reads the keepers' reports, as `tessera status` does.

| when it is read | verdict |
|---|---|
| In each `INFO` | ioredis sends one as it connects, so a storm of connections would become one on every server, and each would wait in an outage. |
| Every few seconds | Hundreds of gateways would do that for nobody. |
| In the background, after an `INFO`, at most every 5 s | Chosen. An exporter so sees the numbers from just after its last scrape. |

Nothing counts the keys that expire, and parsers refuse the line without that field, so it is 0. Valkey 9.1's `--stat` and `--bigkeys`, and exporter 1.45, were run by hand on 587,300 keys.

**Scripts.** The cache has two lists within its 16 MiB. A script moves to the kept one when it is loaded or called by its SHA-1, because ioredis loads by `EVAL`. Keeping loaded ones for good, as Redis does, would let any client fill the memory.

**Limits.** `net/limits.h` has the one reader of cgroups. A memory server's `--memory` still does not shrink to fit: it sets the cluster's capacity, so the server refuses to start instead.

**Not built: `EXISTS`, `TTL`, `TYPE` and `STRLEN` without the value.** A record has one checksum, over all of it. Its size has only the header's 8 bits, and its expiry and type lie unchecked behind the value, so a short read could turn damage into a wrong answer.
The header and the key would do for `EXISTS` of a value that has no expiry and came from no transaction, which leaves out most caches. A second checksum in the record is the cure.
