#!/usr/bin/env python3
"""When every memory server is dead, the keepers' metrics fire TesseraDataUnreadable and TesseraServerDown,
as they do when two are.
"""

import http.client
import json
import re
import time

from lib.harness import CONTROL, Cluster, verdict


def samples(address, name):
    keeper = http.client.HTTPConnection(address, timeout=10)
    keeper.request("GET", "/metrics")
    return [
        float(value)
        for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", keeper.getresponse().read().decode(), re.M)
    ]


with Cluster(memory="256MiB") as cluster:
    keepers = [json.loads(f.read_text())["address"] for f in (cluster.dir / "nodes").glob("keeper*.json")]
    cluster.run("put", "gold:7", "5000")
    status = cluster.status()
    shard = status["shards"][0]
    victims = (
        [shard["home"], *shard["standbys"]]
        if CONTROL
        else [server["address"] for server in status["servers"]]
    )
    for address in victims:
        cluster.signal(cluster.node_at(address))
    time.sleep(8)
    can_lose = [value for keeper in keepers for value in samples(keeper, "tessera_can_lose")]
    down = max(samples(keeper, "tessera_server_reachable").count(0) for keeper in keepers)
verdict(
    min(can_lose, default=0) < 0 and down == len(victims),
    (
        f"with {len(victims)} servers dead, tessera_can_lose is {min(can_lose, default='missing')} and"
        f" {down} are reported unreachable"
    ),
)
