#!/usr/bin/env python3
"""In a group of two racks at 1+1, accept-loss --yes either works or says that it needs --switched-off.

Promises O30 and O47. The home's rack and the voter fall silent as the standby restarts. The racks have
three servers each, and two in the control.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked

isolate()
with Racked(racks="aabb" if CONTROL else "aaabbb", voters=1, code="1+1", shards=1, apart=True) as cluster:
    cluster.load("put", "k", 500, 500)
    shard = cluster.status()["shards"][0]
    home, standby = cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0])
    cluster.power_off(*cluster.in_rack(cluster.rack[home]), *cluster.voters)
    cluster.kill(standby), cluster.boot(standby)
    time.sleep(4)
    for _ in range(2):
        done = cluster.run("accept-loss", yes=True, timeout_s=10)
        if right := done.returncode == 0 or b"--switched-off" in done.stderr:
            break
verdict(right, f"accept-loss exits {done.returncode}: {done.stderr.decode().splitlines()[-1]}")
