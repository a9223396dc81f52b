# `resent-mset-undoes-a-later-write`

**Found by** an independent test of the gateway.

**How it showed.** In a failover, redis-py timed out on an `MSET` and sent it again, which ended OK. Its next `SET` of one of the keys ended OK too, and then the first `MSET` overwrote it, in about half of such cases.

**Cause.** When a client left, the gateway held later commands back only on the keys of single writes that were in the library. An atomic `MSET` or `DEL` first reads its keys, and nothing orders it with other threads' writes until its intents stand. An `MSET` that goes key by key, and an `EXEC` that waits for its key, had the same gap.

**Fix.** A command whose client has left holds all the keys that it may write, until it ends. Such commands take turns in the order in which they were left, so two sendings of one never wait for each other.

**Cost.** Commands on those keys wait for it, for as long as the gateway's timeout, or longer for an `MSET` that goes key by key. Each held key takes about 100 bytes.

**Not done.** Refusing a command that is not in the library yet would be simpler. But the gateway also holds the keys of clients that only may have left, and a command that has begun must run to its end.

**Tests.** The three of `Abandoned`, each of which failed without the fix, and the script.
