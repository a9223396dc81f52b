#!/usr/bin/env python3
"""One crash in each of two groups loses nothing, also while shards move from one to the other.

The brief promises a single crash in a coding group, and docs/operations.md says that protection never
drops in a drain. docs/promises.md lowered that to m servers between both groups. On 7f6d071,
src/upkeep/mover.cpp:21 moves a segment block by block, so it has blocks in both groups for a while, and
a shard's home and standby change groups one at a time. The control crashes the same servers after the
move.
"""

import time

from lib.harness import CONTROL, Cluster, until, verdict

KEYS, SIZE = 100_000, 1200
with Cluster(servers=5, memory="512MiB") as cluster:
    assert cluster.load("put", "player:", KEYS, SIZE)["stored"] == KEYS
    until(lambda: not cluster.status()["log_bytes"], 30, "the logs are folded")
    processes, group = zip(*(cluster.extra_server(memory="512MiB") for _ in range(5)))
    # Stands for the hours that a real move takes.
    cluster.run("tune", rebuild_mib_per_s=0 if CONTROL else 4).check_returncode()
    cluster.run(
        "add-server", *group, group=1, **({"timeout_s": 40} if CONTROL else {"no_wait": True})
    ).check_returncode()

    def new_server_with_data():
        status = cluster.status()
        duties = {address for shard in status["shards"] for address in (shard["home"], *shard["standbys"])}
        return status["whole"] and next(
            (
                s["address"]
                for s in status["servers"]
                if s["group"] == 1 and s["holds_data"] and s["address"] not in duties
            ),
            None,
        )

    new = until(new_server_with_data, 40, "a block has reached the new group")
    old = next(address for address in cluster.by_duty() if address not in group)
    processes[group.index(new)].kill(), cluster.signal(cluster.node_at(old))
    time.sleep(3)
    read = cluster.load("get", "player:", KEYS, SIZE)
verdict(
    not read["not_right"],
    (
        f"after one crash in each group, {read['not_right']} of {read['asked']} keys are unreadable"
        f" {read['failure']}"
    ),
)
