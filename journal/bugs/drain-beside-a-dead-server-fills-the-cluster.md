# drain-beside-a-dead-server-fills-the-cluster

**Found by.** A review of the fix for [drain-after-restarts-fills-the-cluster](drain-after-restarts-fills-the-cluster.md). 0.3.0 has it too.

**How it showed.** Seven servers of 192 MiB were 78% full. One crashed, the drain of another was accepted, and the first returned. The cluster then held 232 MiB of a usable 204, and refused every put.

**Cause.** The check of room judged only the present. While a server is down, no room is kept for a further loss, so there seemed to be more.

**Fix.** A change that moves blocks must also fit once all servers are up.

**Cost.** Such a drain is refused although it would fit while the server stays down.

**Test.** The script, which fails without the fix.
