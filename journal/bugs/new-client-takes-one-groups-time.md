# `new-client-takes-one-groups-time`, `two-clocks-step-under-a-polling-client`

**Found by** two independent tests, of the core and of the clients.

**How they showed.** Two of nine servers, both in one group, were ten minutes ahead. A restore skipped 205 of 600 live keys as expired, and exited with 0. When the two clocks stepped under a client that polled one key, that client made the group's keys expire for everybody.

**Cause.** [An earlier fix](two-clocks-of-nine-expire-a-group.md) turned to the other groups only when a request checked its route. Before the first request, and between two checks, one group's median was the time.

**Fix.** [All groups have a say all the time](client-shares-a-groups-wrong-time.md), and an open waits for most of all servers. So no single group's readings can move the time.

**Cost.** It is that of the same fix.

**Tests.** The stories `TheWrongClocksShareAGroup` and `TwoClocksStepUnderAPollingClient`, and the scripts.
