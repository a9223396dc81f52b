#!/usr/bin/env python3
"""A cluster that was created to survive a zone loses nothing, and fails no request, when one loses power.

The zone has a home, a keeper and a member of etcd. Once it is back and the cluster is whole, another
zone dies.
"""

import time

from lib.byhand import ip
from lib.harness import isolate, verdict
from lib.membership import census, must, summary, tally
from lib.racked import Racked

KEYS, SIZE = 50_000, 1000

isolate()
with Racked(racks="abcabcabc", code="4+2", memory="512MiB", survive_racks=1, etcds=3, apart=True) as cluster:
    must(cluster, "wait", timeout_s=60)
    cluster.fill("k", KEYS, SIZE)
    load = {"keys": 20_000, "clients": 2, "rate": 5000}
    cluster.bench(**load, seconds=1)
    first = "abc".index(cluster.rack[cluster.node_at(cluster.home())])
    failed, letters, degraded = 0, "", True
    for keeper, zone in zip(cluster.keepers, (first, (first + 1) % 3), strict=True):
        nodes = [*cluster.in_rack("abc"[zone]), f"etcd-{zone}", keeper]
        running = cluster.start_bench(**load, seconds=15, no_load=True)
        time.sleep(3)
        cluster.power_off(*nodes)
        result = cluster.finish(running)
        print(result, summary(cluster), sep="\n")
        failed += result["failed"]
        degraded = degraded and not cluster.status()["whole"]
        letters += census(cluster, "get", "k", KEYS, SIZE)
        ip(*(f"route del blackhole {cluster.ips[node]}" for node in nodes))
        ip(*(f"link set {node} up" for node in nodes))
        for node in nodes:
            cluster.boot(node)
        must(cluster, "wait", timeout_s=120)
        print(summary(cluster))
verdict(
    not failed and degraded and set(letters) == {"="},
    f"{failed} requests failed; of the stored keys, {tally(letters)}",
)
