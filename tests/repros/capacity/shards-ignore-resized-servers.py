#!/usr/bin/env python3
"""Shards follow the groups' memory, also when servers were given more of it by a restart.

docs/operations.md ("Shards follow the groups' memory") and docs/configuration.md (`--memory` takes effect
"when that server restarts"). Two groups of four servers at 2+1. The manual's loop of drain, restart and
`drain --undo` gives each server of the second three times the memory. The control removes and adds each
server instead.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import must, summary
from lib.racked import Racked

isolate()
with Racked(groups="00001111", code="2+1", shards=4, memory="256MiB") as cluster:
    cluster.load("put", "a", 5000, 4000)
    time.sleep(3)
    before = cluster.status()["usable_bytes"]
    cluster.memory = "768MiB"
    for node in cluster.servers[4:]:
        address = cluster.addresses[node]
        must(cluster, "drain", address, timeout_s=60)
        if CONTROL:
            must(cluster, "remove-server", address)
        cluster.kill(node), cluster.boot(node), time.sleep(0.5)
        must(cluster, *(("add-server", address, "--group", 1) if CONTROL else ("drain", "--undo", address)))
        must(cluster, "wait", timeout_s=60)
    for attempt in range(20):
        if cluster.load("put", f"b{attempt}:", 1_000_000, 4000)["failure"] == "full":
            break
    time.sleep(3)
    print(summary(cluster, 3))
    status = cluster.status()
    print("the shards' groups:", *(shard["group"] for shard in status["shards"]))
verdict(
    status["live_bytes"] > 1.5 * before,
    f"it is full at {status['live_bytes'] >> 20} MiB, and had room for {before >> 20} with half the memory",
)
