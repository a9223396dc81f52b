#!/usr/bin/env python3
"""A group with k+m+1 servers becomes whole again after a crash, also if one of them is behind a slow link.

C6, and docs/runbook.md (keepers drain a slow server only "if its group has enough servers and room
without it"). Of six servers at 4+1, one's link falls to 100 Mbit/s, and the keepers drain it. Then
another crashes, and 40 s later a third. The control has no slow link. On a3dc86a
SlowServerWatch::examine (src/admin/slow_servers.cpp:94) never looks again at a server that is slow and
draining, so the group stays without protection beside an empty server that could give it.
"""

import subprocess
import time
from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, summary, tally


def tc(line):
    subprocess.run(["tc", *line.split()], check=True)


isolate()
KEYS, SIZE = 5000, 2000
with Cluster(servers=6, memory="256MiB", fold_age_ms=200) as cluster:
    census(cluster, "put", "k", KEYS, SIZE)
    time.sleep(2)
    slow, first, second, *_ = cluster.by_duty()
    port = slow.split(":")[1]
    if not CONTROL:
        tc("qdisc add dev lo root handle 1: htb")
        tc("class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 65536")
        for side in "sport", "dport":
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:1")
        until(
            lambda: any(s["draining"] and not s["holds_data"] for s in cluster.status()["servers"]),
            40,
            "a drain",
        )
    cluster.signal(cluster.node_at(first))
    time.sleep(40)
    print(cluster.run("status").stdout.decode())
    cluster.signal(cluster.node_at(second))
    time.sleep(3)
    print(summary(cluster))
    letters = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(letters) == {"="}, f"after two crashes 40 s apart: {tally(letters)}")
