#!/usr/bin/env python3
"""On eight cores, 1,800 clients that offer far too much get at least half of what a light crowd does, and
no server is taken for dead.
"""

import os

from lib.harness import CONTROL, Cluster, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
with Cluster(servers=10, code="8+1", memory="2GiB", prefault=True) as cluster:
    calm = cluster.bench(clients=160, rate=775_000, seconds=4)
    homes = [shard["epoch"] for shard in cluster.status()["shards"]]
    storm = cluster.bench(
        clients=160 if CONTROL else 1800,
        rate=775_000 if CONTROL else 4_000_000,
        warmup=6,
        seconds=8,
        no_load=True,
    )
    moved = sum(before != shard["epoch"] for before, shard in zip(homes, cluster.status()["shards"]))
# The last holds the stragglers.
done = sorted(second["count"] - second["errors"] for second in storm["series"][:-1])
share = done[len(done) // 2] / calm["ops_per_second"]
verdict(
    share >= 0.5 and not moved,
    f"the median second of overload did {share:.0%} of the calm rate (goal 50); {moved} shards changed epoch",
)
