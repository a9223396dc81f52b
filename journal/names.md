# Names, when the name service is down

**Problem.** With a silent resolver, opening a client took as long as `getaddrinfo` did, whatever its timeout, and a keeper that took a
shard over missed the 10 seconds. Both had one cause: names belonged to an event loop. Its destructor joined the threads that were looking
them up, and a new shard's thread began with an empty cache, although its process had known every name for hours.

| option | verdict |
|---|---|
| c-ares | It can be cancelled, but it bypasses `nsswitch.conf`, so a name could resolve for `ping` and not for Tessera. It has no answer to give during an outage either. |
| Store numeric addresses in the views | A server whose machine gets a new address would be lost. |
| **One cache for the process, stale answers while it refreshes, and threads that nobody joins** | Chosen. |

A thread that is never joined may outlive a `dlclose`, so the library is linked with `-z nodelete`. A forked child starts an empty cache,
because it has none of the threads that the old one waits for.

A name's addresses are tried in turn. One that refuses is skipped within the same dial. One that is silent cannot be, because the stream
has no deadline of its own, so giving the stream up moves that address to the back for the next dial.

**A guest's duties.** A look-up's thread that cannot allocate sleeps and tries again, since nobody waits for it. And `getaddrinfo` opens its own sockets, which took the number of a
standard descriptor that the host had closed.

| option | verdict |
|---|---|
| Fill the closed numbers for the length of a look-up | That takes them too, and closing the filler afterwards could close what the host has put there since. |
| Always look up on a thread with a private table of descriptors | A name-service module that keeps a socket between calls would use that number in the wrong table. |
| **A private table, only while a standard descriptor is closed** | Chosen. |
