#!/usr/bin/env python3
"""At 4+2, the rolling restart of docs/operations.md loses nothing when one server crashes meanwhile.

Promises B1, C2 and O23. The manual warns of such a crash only "at m = 1". Seven servers at 4+2 are
restarted by the manual's loop, and one server that has not had its turn crashes while the loop waits.
`--control` waits for `tessera wait` after each restart, and has the same crash just after its second
restart.

`ok-to-stop` says yes whenever the data is readable without the server (src/upkeep/inspect.cpp:224),
however many are out already. So the loop restarts m servers back to back, and keeps the group at "can
lose 0" for most of its run, whatever m is.
"""

import os
import signal
import sys
import time

from lib.harness import CONTROL, Cluster, until, verdict

KEYS, SIZE = 150_000, 4000


def restart(address):
    node = cluster.node_at(address)
    os.kill(int((cluster.dir / "pids" / f"{node}.pid").read_text()), signal.SIGTERM)
    if cluster.run("start", node, dir=cluster.dir).returncode:
        sys.exit(f"{node} did not start")


# The pace stands in for servers of real size, whose rebuilds take minutes.
with Cluster(servers=7, code="4+2", memory="768MiB", rebuild_mib_per_s=30) as cluster:
    if cluster.load("put", "item:", KEYS, SIZE)["stored"] != KEYS:
        sys.exit("the keys did not load")
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the logs are folded")
    hosts = [server["address"] for server in cluster.status()["servers"]]
    began = time.monotonic()
    for number, host in enumerate(hosts):
        if CONTROL and number == 2:
            break
        if CONTROL:
            cluster.run("wait", timeout_s=40)
        if cluster.run("ok-to-stop", host, wait=True, timeout_s=1).returncode:
            break
        restart(host)
        print(
            f"{time.monotonic() - began:.2f} s: restarted {host}; can_lose is {cluster.status()['can_lose']}"
        )
    cluster.signal(cluster.node_at(host))
    time.sleep(5)
    after = cluster.load("get", "item:", KEYS, SIZE)
verdict(
    not after["not_right"],
    f"after one crash, {after['not_right']} of {after['asked']} keys are unreadable {after['failure']}",
)
