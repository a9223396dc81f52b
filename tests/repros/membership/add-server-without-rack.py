#!/usr/bin/env python3
# Marks: test
"""In a cluster with named racks, a server that is added without --rack is refused or gets the rack that
the file gives it, so "can lose 1 rack" stays true.

No `tessera add-server` in the runbook has --rack. The command asks for a missing --group, but takes a
missing --rack as a rack of its own (src/cli/server_commands.cpp:28).
"""

import time

from lib.harness import CONTROL, Cluster, until, verdict

KEYS = 100_000
with Cluster(servers=5, racks=5, memory="256MiB") as cluster:
    neighbour = cluster.status()["servers"][0]
    server, address = cluster.extra_server()
    with open(cluster.dir / "cluster.toml", "a") as file:
        file.write(f'[[server]]\naddress = "{address}"\nrack = "{neighbour["rack"]}"\n')
    added = cluster.run(
        "add-server", address, timeout_s=20, **({"rack": neighbour["rack"]} if CONTROL else {})
    )
    if added.returncode == 2 and not CONTROL:
        verdict(True, "add-server was refused")
    added.check_returncode()
    assert cluster.load("put", "player:", KEYS, 1200)["stored"] == KEYS
    until(
        lambda: (s := cluster.status())["whole"] and not s["log_bytes"] and not s["moving"],
        30,
        "the logs are folded",
    )
    can_lose = cluster.status()["can_lose"]
    server.kill(), cluster.signal(cluster.node_at(neighbour["address"]))  # That one rack loses power.
    time.sleep(2)
    read = cluster.load("get", "player:", KEYS, 1200)
verdict(
    not read["not_right"],
    (
        f"status said can_lose {can_lose}; after the loss of one rack, {read['not_right']} of"
        f" {read['asked']} keys are unreadable {read['failure']}"
    ),
)
