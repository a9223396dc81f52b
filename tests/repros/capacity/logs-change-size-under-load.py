#!/usr/bin/env python3
"""Logs grow when writes outgrow them, outlast a failover, and shrink before the data needs their room."""

from lib.harness import Cluster, until, verdict

LOAD = {"keys": 50_000, "clients": 4, "rate": 10_000, "reads": 0, "value_size": 4000}

with Cluster(servers=6, code="4+1", memory="512MiB", shards=2) as cluster:

    def sizes() -> list[int]:
        return [shard["log_capacity_bytes"] for shard in cluster.status()["shards"]]

    first = sizes()[0]
    running = cluster.start_bench(**LOAD, seconds=30)
    until(lambda: min(sizes()) > first, 30, "the logs have grown")
    grown = min(sizes())
    cluster.signal(cluster.node_at(cluster.home()))
    results = [cluster.finish(running)]
    keys = int(0.9 * cluster.status()["usable_bytes"] / 4024)
    results.append(cluster.bench(**LOAD | {"keys": keys, "rate": 2000, "reads": 0.5}, seconds=10))
    until(lambda: max(sizes()) == first, 30, "the logs have shrunk")
bad = sum(result["failed"] + result["wrong"] + result["lost"] for result in results)
verdict(not bad, f"logs went from {first >> 20} to {grown >> 20} MiB and back; {bad} requests failed")
