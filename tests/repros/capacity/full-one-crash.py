#!/usr/bin/env python3
"""A cluster that was filled until it refused puts still serves every key within 10 s of one server's
crash.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, verdict

SIZE = 1200
with Cluster(servers=16, memory="256MiB") as cluster:
    filled = cluster.load("put", "k", 1_000_000 if CONTROL else 10**9, SIZE)
    if not CONTROL and filled["failure"] != "full":
        sys.exit(f"it did not fill: {filled}")
    cluster.run("wait", timeout_s=5)
    time.sleep(2)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    cluster.signal(cluster.node_at(cluster.by_duty()[-1]))
    read = cluster.load("get", "k", filled["stored"], SIZE)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not read["not_right"], f"{read['not_right']} of {read['asked']} gets failed in the 10 s after one crash"
)
