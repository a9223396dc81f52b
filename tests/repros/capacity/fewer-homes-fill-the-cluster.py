#!/usr/bin/env python3
"""`tune --homes` does not make a cluster full.

sizing.md: the commands refuse a change that would not fit. Six servers of 512 MiB hold a quarter more with
four homes than with one. The cluster is 90% full when the operator asks for one, or 50% in the control.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, must, summary, tally

isolate()
SIZE = 20_000
with Cluster(servers=6, memory="512MiB", homes=4) as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 10, "status knows the room")
    keys = usable * (50 if CONTROL else 90) // 100 // SIZE
    assert cluster.load("put", "k", keys, SIZE)["stored"] == keys
    time.sleep(4)
    if CONTROL:
        must(cluster, "tune", homes=1)
    code = cluster.run("tune", homes=1).returncode
    time.sleep(5)
    print(summary(cluster, 3))
    puts = census(cluster, "put", "new", 200, 100)
verdict(set(puts) == {"="}, f"tune exits {code}; puts: {tally(puts)}")
