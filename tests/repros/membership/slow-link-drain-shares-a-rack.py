#!/usr/bin/env python3
"""A slow link to one server does not make the keepers give up a group's protection against a rack's loss.

C4, docs/deployment.md ("keepers put the k+m blocks that belong together in different racks") and
docs/operations.md ("protection never drops" in a drain). Six servers stand in five racks at 4+1. The
link of a server that has a rack to itself falls to 100 Mbit/s. No operator does anything. Later the
rack with two servers fails, and the slow server still runs. The control has no slow link. On a3dc86a
SlowServerWatch::mark (src/admin/slow_servers.cpp:148) drains the server if the group has servers and
room enough, and counts no racks (src/admin/room_check.cpp:80). Its blocks go to the spare in the shared
rack.
"""

import subprocess
import time
from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, must, summary, tally


def tc(line):
    subprocess.run(["tc", *line.split()], check=True)


isolate()
KEYS, SIZE = 5000, 2000
with Cluster(servers=6, racks=5, memory="256MiB", fold_age_ms=200) as cluster:
    census(cluster, "put", "k", KEYS, SIZE)
    time.sleep(2)
    must(cluster, "wait", timeout_s=20)
    print(summary(cluster))
    servers = cluster.status()["servers"]
    racks = [server["rack"] for server in servers]
    slow = [server for server in servers if racks.count(server["rack"]) == 1][-1]
    if not CONTROL:
        tc("qdisc add dev lo root handle 1: htb")
        tc("class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 65536")
        for side in "sport", "dport":
            port = slow["address"].rpartition(":")[2]
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:1")
    time.sleep(20)
    print(cluster.run("status").stdout.decode())
    for server in servers:
        if racks.count(server["rack"]) == 2:
            cluster.signal(cluster.node_at(server["address"]))
    time.sleep(3)
    letters = census(cluster, "get", "k", KEYS, SIZE)
verdict(set(letters) == {"="}, f"after the loss of one rack: {tally(letters)}")
