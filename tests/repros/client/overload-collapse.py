#!/usr/bin/env python3
# Marks: quiet
"""On eight cores, 1,800 clients that offer far too much get at least half of what a light crowd does, and
no server is taken for dead.

Only requests that were due after six seconds of overload count, so late work does not. The clients drop a
request that is refused as busy, or they would never get that far. A second storm follows, in which no
shard may change its epoch for any reason.
"""

import os

from lib.harness import CONTROL, Cluster, verdict


def epochs():
    return [shard["epoch"] for shard in cluster.status()["shards"]]


def storm():
    clients, rate = (160, 775_000) if CONTROL else (1800, 4_000_000)
    return cluster.bench(clients=clients, rate=rate, warmup=6, seconds=8, no_load=True, drop_refused=True)


def share(result):
    # The last second holds the stragglers.
    done = sorted(second["count"] - second["errors"] for second in result["series"][:-1])
    return done[len(done) // 2] / calm["ops_per_second"]


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
with Cluster(servers=10, code="8+1", memory="2GiB", prefault=True) as cluster:
    calm = cluster.bench(clients=160, rate=775_000, seconds=4)
    first = storm()
    cluster.run("wait", timeout_s=60).check_returncode()
    before = epochs()
    second = storm()
    moved = sum(old != new for old, new in zip(before, epochs()))
    status = cluster.status()
    logs = [line for log in (cluster.dir / "logs").glob("keeper*") for line in log.read_text().splitlines()]
    alarms = status["failovers"] + sum(" is down" in line for line in logs)
    alarms += sum(server["draining"] for server in status["servers"])
verdict(
    min(share(first), share(second)) >= 0.5 and not alarms and not moved,
    f"the median seconds of overload did {share(first):.0%} and {share(second):.0%} of the calm rate"
    f" (goal 50); {alarms} failovers, drains or servers taken for dead; {moved} shards changed epoch in the"
    f" second storm; {first['errors'] + second['errors']} of {first['count'] + second['count']} accepted"
    " requests failed",
)
