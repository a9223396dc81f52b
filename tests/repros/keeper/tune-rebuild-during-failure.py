#!/usr/bin/env python3
"""Lifting --rebuild-mib-per-s takes effect at once, so that an operator can hurry the rebuild after a
crash.
"""

import time

from lib.harness import CONTROL, Cluster, verdict

# Servers of 16 GiB have extents of 16 MiB. Only about 2 GB of their memory is ever touched.
with Cluster(servers=6, memory="16GiB", shards=4, fold_age_ms=200) as cluster:
    cluster.load("put", "k", 2400, 200_000)
    time.sleep(1.5)
    cluster.run("tune", rebuild_mib_per_s=0 if CONTROL else 1).check_returncode()
    time.sleep(1.5)
    cluster.signal(cluster.node_at(cluster.home()))
    time.sleep(4)
    cluster.run("tune", rebuild_mib_per_s=0).check_returncode()
    start = time.monotonic()
    whole = cluster.run("wait", timeout_s=30).returncode == 0
    waited = time.monotonic() - start
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    whole and waited < 10,
    f"{waited:.1f} s after the limit was lifted, the cluster is {'whole' if whole else 'still unprotected'}",
)
