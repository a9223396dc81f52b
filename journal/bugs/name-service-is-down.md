# `name-service-is-down` and `second-address`

**Found by** public reports of other systems' bugs.

**How it showed.** With a silent resolver, opening a client took 10.3 s against a timeout of 2, and 75 of 100 gets failed 10 s after a server's death. A server that listened on a name's second address could not be added.

**Cause.** Names belonged to one event loop, which waited for its look-ups and began with an empty cache. Only a name's first address was dialled.

**Fix.** The process has one cache, which gives stale answers while it refreshes, and each address is tried in turn. [Names](../names.md) has the options.

**Tests.** `Names.*`, and both scripts.
