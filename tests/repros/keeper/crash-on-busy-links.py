#!/usr/bin/env python3
# Marks: long quiet
"""Where the network is the limit, as in a real fleet, service is normal again 10 s after a home's crash.

Each server and keeper has a link of 250 Mbit/s, of which the load takes about half. With --silent the home is
cut off instead. The control harms nothing. benchmarks/busy_links.py shows the bytes on each link.
"""

import sys
import time

from lib.harness import CONTROL, isolate, verdict
from lib.narrow import Narrow

isolate()
with Narrow(keys=2_000_000) as cluster:
    cluster.load_and_limit(250, 250)
    victim = cluster.node_at(cluster.home())

    def story() -> float:
        time.sleep(15)
        fault_at = time.time()
        if not CONTROL:
            (cluster.silence if "--silent" in sys.argv else cluster.kill)(victim)
        return fault_at

    run = cluster.run_job(rate=100_000, warmup=30, seconds=70, story=story)
print("p99 of each second, in ms:", run["p99_ms"])
verdict(
    run["slow_seconds"] <= run["later_seconds"] // 10 and not run["failed"],
    f"from 10 s on, p99 was over 3 times its normal {run['normal_ms']:.0f} ms in {run['slow_seconds']} of "
    f"{run['later_seconds']} s; longest wait {run['longest_ms']} ms; {run['failed']} failed",
)
