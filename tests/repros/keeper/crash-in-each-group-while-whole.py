#!/usr/bin/env python3
"""When status says "whole", each group can lose a server and no acknowledged write is lost, also while
shards move between groups.

Promises B1 and O15 (`whole`: every group can lose m). docs/promises.md admits that two groups share one
allowance during a move, but status does not show it. A group is drained, and one of its standbys dies.
Status says "whole" again. Then one server dies in each group, and keys are lost for good. The control
waits for the move to end first.

Cause: a shard that waits for its turn to move gets its new standby in the group that it is bound for
(src/upkeep/placement.cpp:54), while its home stays behind. Status counts such copies as one that can be
lost (src/upkeep/placement.cpp:184), whatever their groups.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, until, verdict

KEYS = 2000
with Cluster(servers=8, groups=2, code="2+1", shards=12, memory="1GiB") as cluster:
    store = Resp(cluster.gateway(unordered=True, timeout_ms=5000))
    assert set(store.all(("SET", f"item:{n}", n) for n in range(KEYS))) == {"OK"}
    status = cluster.status()
    group = {server["address"]: server["group"] for server in status["servers"]}
    standby = status["shards"][0]["standbys"][0]
    assert (
        cluster.run("drain", *(a for a in group if group[a] == group[standby]), no_wait=True).returncode == 0
    )
    time.sleep(0.3)
    cluster.signal(cluster.node_at(standby))

    def split():
        status = cluster.status()
        pairs = [
            (s["home"], *s["standbys"])
            for s in status["shards"]
            if len(s["standbys"]) == 1 and group[s["home"]] != group[s["standbys"][0]]
        ]
        return status["whole"] and status["serving"] and (pairs or not status["moving"]) and (status, pairs)

    time.sleep(0.3)
    status, pairs = until(split, 40, "the cluster is whole")
    if CONTROL:
        assert cluster.run("wait", timeout_s=60).returncode == 0
        status = cluster.status()
    for address in pairs[-1] if pairs else ():
        cluster.signal(cluster.node_at(address))
    time.sleep(3)
    lost = sum(
        reply != b"%d" % n
        for n, reply in enumerate(store.all((("GET", f"item:{n}") for n in range(120)), depth=120))
    )
    gone = sum(shard["index_lost"] or shard["log_lost"] for shard in cluster.status()["shards"])
verdict(
    not lost,
    (
        f"status said whole={status['whole']}, can_lose={status['can_lose']}; one crash in each group then"
        f" lost {gone} shards, and {lost} of 120 keys read"
    ),
)
