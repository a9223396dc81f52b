#!/usr/bin/env python3
"""A server that was removed while silent, and is then added to another group, is either refused or has its
old blocks freed.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, Resp, until, verdict

with Cluster(servers=12, groups=2, shards=4, memory="256MiB", fold_age_ms=200) as cluster:
    cluster.load("put", "k", 1500, 200_000)
    time.sleep(1.5)

    def server(address):
        return next(s for s in cluster.status()["servers"] if s["address"] == address)

    moved = server(cluster.home())
    node = cluster.signal(cluster.node_at(moved["address"]), signal.SIGSTOP)  # Its switch fails.
    cluster.wait_whole()
    cluster.run("remove-server", moved["address"]).check_returncode()
    time.sleep(1)
    cluster.signal(node, signal.SIGCONT)
    added = cluster.run(
        "add-server", moved["address"], group=moved["group"] if CONTROL else 1 - moved["group"], timeout_s=10
    )
    if added.returncode in (1, 2):
        verdict(True, f"refused: {added.stderr.decode().strip()}")
    assert Resp(cluster.gateway())("FLUSHALL") == "OK"
    until(lambda: cluster.status()["keys"] == 0, 10, "the cluster is empty")
    cluster.run("scrub", timeout_s=10)

    def stray_bytes():
        """What the servers have handed out, beyond what the shards say that they hold."""
        status = cluster.status()
        return sum(s["allocated_bytes"] for s in status["servers"]) - sum(
            s["allocated_bytes"] for s in status["shards"]
        )

    end = time.monotonic() + 20
    while (stray := stray_bytes()) > 0 and time.monotonic() < end:
        time.sleep(0.5)
    print(cluster.run("status").stdout.decode())
verdict(
    stray <= 0,
    (
        f"{max(stray, 0) >> 20} MiB of that server's 256 belong to no shard, up to 20 s after every key was"
        " deleted"
    ),
)
