#!/usr/bin/env python3
"""Adding a group of servers with a quarter of the memory is either refused, or leaves a cluster that still
takes puts and survives a crash in that group.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, until, verdict

SIZE = 1200
with Cluster(memory="1GiB") as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity")
    stored = cluster.load("put", "k", int(0.6 * usable / (SIZE + 8)), SIZE)["stored"]
    time.sleep(3)
    small = {
        address: server
        for server, address in (
            cluster.extra_server(memory="1GiB" if CONTROL else "256MiB") for _ in range(6)
        )
    }
    added = cluster.run("add-server", *small, group=1, timeout_s=15)
    time.sleep(2)
    refused = sum(
        reply != "OK"
        for reply in Resp(cluster.gateway(unordered=True)).all(("SET", f"probe{n}", "x") for n in range(1000))
    )
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    if members := [address for address in cluster.by_duty() if address in small]:
        small[members[-1]].kill()
    read = cluster.load("get", "k", stored, SIZE)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not refused and not read["not_right"],
    (
        f"add-server exited {added.returncode}; then {refused} of 1000 puts were refused, "
        f"and {read['not_right']} of {read['asked']} gets failed in the 10 s after one crash"
    ),
)
