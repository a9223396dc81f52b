# `sync-of-a-counter-confirms-nothing`

**Found by** an independent test of the archive.

**How it showed.** With one keeper stalled, syncs of counters ended OK, and their additions were gone after a power cut.

**Cause.** A counter is 256 keys in all shards. The sync waited for the shard of its name, under which nothing is stored, and not even for its own client's additions.

**Fix.** A sync waits for its client's writes of all parts. When the name's shard has saved, it reads the name. If that has no value, or if the client has used it for a counter, it waits for every shard.

Letting all syncs wait for all shards would be simpler, but one group's outage would then stop the syncs of a game that has no transactions. A name that is both a key's and a counter's was `sync-takes-another-write`.

**Cost.** With several shards, each sync of one key makes a get. The sync of a deleted key takes a second pass, and waits while any shard is out.

**Tests.** The stories `AnotherClientsAdditionIsSynced` and `ASyncFollowsAnAdditionInFlight`, with their mutants, and the script.
