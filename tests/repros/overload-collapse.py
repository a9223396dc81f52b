#!/usr/bin/env python3
"""On eight cores, 1,800 clients that offer far too much get at least half of what a light crowd does, and
no server is taken for dead.
"""

import os

from lib.harness import CONTROL, Cluster, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
with Cluster(servers=10, code="8+1", memory="2GiB", prefault=True) as cluster:
    calm = cluster.bench(clients=160, rate=775_000, seconds=4)
    # A warm-up would hide whatever was due in it, and clients that are refused never get past that.
    storm = cluster.bench(
        clients=160 if CONTROL else 1800, rate=775_000 if CONTROL else 4_000_000, seconds=14, no_load=True
    )
    status = cluster.status()
    # Epochs would not tell, because so many writers also make the keepers spread the homes.
    logs = [line for log in (cluster.dir / "logs").glob("keeper*") for line in log.read_text().splitlines()]
    alarms = status["failovers"] + sum(" is down" in line for line in logs)
# The first six seconds are for settling, and the last holds the stragglers.
done = sorted(second["count"] - second["errors"] for second in storm["series"][6:-1])
share = done[len(done) // 2] / calm["ops_per_second"]
verdict(
    share >= 0.5 and not alarms,
    f"the median second of overload did {share:.0%} of the calm rate (goal 50); {alarms} failovers or servers"
    f" taken for dead; {storm['errors']} of {storm['count']} accepted requests failed",
)
