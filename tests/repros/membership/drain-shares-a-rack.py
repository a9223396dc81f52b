#!/usr/bin/env python3
# Marks: test
"""A drain never lowers protection: a group that could lose a rack before it can still lose one after it,
or the drain does not succeed.

Promises O19 ("protection never drops"), O23 and C4. Ten servers stand two in each of five racks, at
4+1, and hold 70% of the usable bytes in the status. The operator drains one, as the manual advises
before a restart, and is told "Drained". Then one other rack fails. The control has no drain. On
7f6d071, src/upkeep/mover.cpp:38 lets a planned move put a second block of a stripe into a rack once the
drained server's neighbour is full, src/format/spec.cpp:143 counts servers and not racks, and
src/cli/server_commands.cpp:84 reports success without a look at `can_lose`.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import must, summary

isolate()
SIZE = 4000
with Cluster(servers=10, racks=5, memory="256MiB", shards=1, fold_age_ms=200) as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity")
    keys = cluster.load("put", "k", int(0.7 * usable / (SIZE + 30)), SIZE)["stored"]
    time.sleep(1.5)
    must(cluster, "wait", timeout_s=20)
    print(summary(cluster, 3))
    servers = cluster.status()["servers"]
    busy = {server["rack"] for server in servers if server["homes"] or server["standbys"]}
    leaving = next(server for server in servers if server["rack"] not in busy)
    if not CONTROL:
        if (drain := cluster.run("drain", leaving["address"], timeout_s=30)).returncode:
            verdict(
                (can_lose := cluster.status()["can_lose"]) == 1,
                f"the drain did not succeed, and can_lose is {can_lose}",
            )
        print(drain.stdout.decode().strip())
        print(summary(cluster))
    grown = {server["rack"]: 0 for server in servers}
    for then, now in zip(servers, cluster.status()["servers"]):
        grown[now["rack"]] += now["allocated_bytes"] - then["allocated_bytes"]
    rack = max(grown.keys() - {leaving["rack"]}, key=grown.get)
    for server in servers:
        if server["rack"] == rack:
            cluster.signal(cluster.node_at(server["address"]))
    time.sleep(2)
    read = cluster.load("get", "k", keys, SIZE)
verdict(
    not read["not_right"],
    f"{read['not_right']} of {read['asked']} keys are lost with one rack, and the drained server still runs",
)
