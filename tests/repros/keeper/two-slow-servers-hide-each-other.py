#!/usr/bin/env python3
"""Keepers report and drain servers behind a slow link, wherever those stand in the list of servers.

docs/runbook.md, TesseraServerSlow: a link of under 20 MB/s, while others are
eight times as fast, is reported, and drained if the group can do without it. Two of eight servers at 4+1
fall to 40 Mbit/s, as behind one bad switch. They are the first two of the list, and in the control the last
two. A server used to be compared only with the first other one in the spec that was not marked slow, so those
two cleared each other for ever.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict


def tc(line):
    subprocess.run(["tc", *line.split()], check=True)


isolate()
load = dict(keys=20_000, clients=2, rate=60_000)
with Cluster(servers=8, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=2)
    listed = [server["address"] for server in cluster.status()["servers"]]
    slow = listed[-2:] if CONTROL else listed[:2]
    tc("qdisc add dev lo root handle 1: htb")
    for n, address in enumerate(slow, 1):
        for way, side in enumerate(("sport", "dport")):
            tc(f"class add dev lo parent 1: classid 1:{n}{way} htb rate 40mbit quantum 65536")
            port = address.split(":")[1]
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{n}{way}")
    time.sleep(50)
    print(cluster.run("status").stdout.decode())
    marked = [s["address"] for s in cluster.status()["servers"] if s["draining"]]
    after = json.loads(cluster.start_bench(**load, seconds=8, no_load=True).communicate()[0])
verdict(
    sorted(marked) == sorted(slow),
    f"after 50 s, {len(marked)} of 2 slow servers are being drained. Then {after['ops']} of 480000"
    f" operations were done, with a p99 of {after['p99_us'] / 1000:.0f} ms, and"
    f" {after['failed'] + after['unknown']} failed",
)
