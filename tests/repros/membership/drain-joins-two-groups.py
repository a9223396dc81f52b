#!/usr/bin/env python3
"""While status says "whole", every group can lose a server, also during the drain of one server.

Promises B1, O15 ("`whole`: every group can lose m") and O19 ("protection never drops"). Two groups of
six share six machines without rack names, which docs/promises.md allows: servers that fail together are
in different groups. The operator drains one server, status says "whole", and another machine fails. The
control has no drain. promises.md excepts a shard that moves to another group, but nothing says that the
drain of one server moves shards, and status does not show it. On 7f6d071, src/upkeep/admin.cpp:149
deals the shards out again by the servers that are not draining (src/format/spec.cpp:22),
src/upkeep/mover.cpp:38 then moves a stripe one block at a time, and src/upkeep/inspect.cpp:178 judges
each shard as if it were in one group.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import holders_of_blocks, must, summary

isolate()
KEYS, SIZE = 100_000, 2000
# The pace makes a small move last as long as a large one would.
with Cluster(
    servers=12, groups=2, shards=16, memory="2GiB", log_size="32MiB", fold_age_ms=200, rebuild_mib_per_s=1
) as cluster:
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(1.5)
    must(cluster, "wait", timeout_s=20)
    before = cluster.status()
    groups = [
        [server["address"] for server in before["servers"] if server["group"] == group] for group in (0, 1)
    ]
    if not CONTROL:
        must(cluster, "drain", groups[0][0], no_wait=True)
    time.sleep(6)
    status = until(lambda: (now := cluster.status())["whole"] and now, 5, "status says whole")
    moved = [
        now["shard"] for then, now in zip(before["shards"], status["shards"]) if then["group"] != now["group"]
    ]
    print(summary(cluster), f"\nshards that the drain sends to the other group: {moved}")
    cluster.signal(
        next(node for node in holders_of_blocks(cluster) if node in map(cluster.node_at, groups[0][1:]))
    )
    # Of the six machines, the one whose other server shares a stripe with that one, if there is any.
    cluster.signal(
        cluster.node_at(
            min((s for s in cluster.status()["servers"] if s["group"] == 1), key=lambda s: s["ok_to_stop"])[
                "address"
            ]
        )
    )
    time.sleep(2)
    read = cluster.load("get", "k", KEYS, SIZE)
    print(summary(cluster))
verdict(
    not read["not_right"], f"{read['not_right']} of {read['asked']} keys are lost to one crash in each group"
)
