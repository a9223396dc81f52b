#!/usr/bin/env python3
"""`add-server --rack "rack-0, rack-1"` puts the servers into those racks, or is refused, so the loss of
one rack then loses no key.

Promises C4, O15 and O18. Five racks of one server at 4+1 each get a second, and the list has a space
after each comma. In the control it has none. On 7f6d071, CLI11 splits the list and does not trim it
(src/cli/server_commands.cpp:137), and src/config/config.cpp:185 allows the space. So " rack-1" is a
rack of its own, a stripe gets two blocks in rack-1, and status still says that a rack can be lost.
"""

import os
import signal
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
KEYS, RACKS = 200_000, [f"rack-{n}" for n in range(5)]
with Cluster(servers=5, racks=5, memory="512MiB") as cluster:
    added = [cluster.extra_server(memory="512MiB") for _ in RACKS]
    if cluster.run(
        "add-server", *(address for _, address in added), rack=("," if CONTROL else ", ").join(RACKS)
    ).returncode:
        verdict(not CONTROL, "the list is refused")
    if cluster.load("put", "item:", KEYS, 1200)["stored"] != KEYS:
        sys.exit("the keys were not stored")
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the logs are folded")
    cluster.run("wait", timeout_s=20)
    status = cluster.status()
    for rack, (second, _) in zip(RACKS, added):  # Each is paused in turn, to find one that the data needs.
        first = next(
            s["address"]
            for s in status["servers"]
            if s["rack"] == rack and s["address"] not in [a for _, a in added]
        )
        pids = cluster.pids[cluster.node_at(first)], second.pid
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        if cluster.status()["can_lose"] < 0 or rack == RACKS[-1]:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            break
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        cluster.run("wait", timeout_s=20)
    time.sleep(2)
    read = cluster.load("get", "item:", KEYS, 1200)
verdict(
    not read["not_right"],
    (
        f"status said that {status['can_lose']} rack can be lost; without {rack}, {read['not_right']} of"
        f" {read['asked']} keys cannot be read"
    ),
)
