#!/usr/bin/env python3
"""A drain that would leave a group fewer than k+m live servers is either refused or ends."""

import time

from lib.harness import CONTROL, Cluster, verdict

with Cluster(servers=7 if CONTROL else 6, memory="256MiB", fold_age_ms=200) as cluster:
    cluster.load("put", "k", 50_000, 1200)
    time.sleep(1)
    dead, *_, leaving = cluster.by_duty()
    cluster.signal(cluster.node_at(dead))
    cluster.wait_whole()
    drain = cluster.run("drain", leaving, timeout_s=25)
    print(cluster.run("status").stdout.decode())
    said = (drain.stderr or drain.stdout).decode().splitlines()[-1]
verdict(drain.returncode in (0, 1, 2), f"the drain exited {drain.returncode}: {said}")
