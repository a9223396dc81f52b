#!/usr/bin/env python3
# Marks: quiet
"""A cluster that is 85% full and is being overwritten refuses no put, as full or otherwise, after one
server's crash.
"""

import time

from lib.harness import CONTROL, Cluster, until, verdict

with Cluster(servers=10, memory="768MiB") as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity")
    load = dict(keys=usable * 85 // 100 // 856, value_size=800, zipf=0, reads=0)
    cluster.bench(**load, rate=1000, seconds=1)
    running = cluster.start_bench(**load, no_load=True, rate=300_000, seconds=14)
    time.sleep(9)
    if not CONTROL:
        cluster.signal(cluster.node_at(cluster.home()))
    result = cluster.finish(running)
    status = cluster.status()
print("longest ms in each second:", [round(second["max_us"] / 1000) for second in result["series"]])
verdict(
    not result["failed"],
    (
        f"{result['failed']} of {result['ops']} puts failed, at {status['live_bytes'] / usable:.0%} of the"
        f" usable bytes; the first: {result.get('first_failure') or 'none'}"
    ),
)
