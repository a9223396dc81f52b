#!/usr/bin/env python3
"""`remove-server` of a dead server either is refused, as a drain would be, or leaves the cluster taking
puts.

docs/operations.md ("A dead server needs no drain: remove it once the cluster is whole"). Six servers at
4+1 hold 85% of `usable_bytes`. One dies, the cluster becomes whole, and puts work. The operator removes
it; in the control it stays listed. On a3dc86a the group then has no missing server, so Room::share
(src/keeper/space/room.cpp:151) keeps room for a further loss, and remove_servers
(src/admin/servers.cpp:196) checks no room.
"""

import sys
import time
from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, holders_of_blocks, summary, tally


isolate()
SIZE = 16_000
with Cluster(servers=6, memory="384MiB", shards=2, fold_age_ms=200) as cluster:
    census(cluster, "put", "k", 1000, SIZE)
    time.sleep(2)
    keys = int(0.85 * until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity") / SIZE)
    if set(census(cluster, "put", "k", keys, SIZE)) != {"="}:
        sys.exit("the keys were not stored")
    time.sleep(2)
    cluster.signal(holders_of_blocks(cluster)[0])
    cluster.wait_whole(60)
    print(summary(cluster, 3))
    if set(census(cluster, "put", "k", 1000, SIZE)) != {"="}:
        sys.exit("puts fail before the removal")
    if not CONTROL:
        dead = next(server["address"] for server in cluster.status()["servers"] if not server["reachable"])
        print("remove-server exits with", cluster.run("remove-server", dead).returncode)
    time.sleep(12)
    print(summary(cluster, 3))
    letters = census(cluster, "put", "k", 1000, SIZE)
verdict(set(letters) == {"="}, f"puts over existing keys: {tally(letters)}".replace("unavailable", "refused"))
