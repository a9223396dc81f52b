#!/usr/bin/env python3
"""Adding a server does not make a cluster with room to spare refuse its puts.

docs/sizing.md (`add-server` refuses "a change that would not fit") and the runbook ("add servers").
Twelve servers stand in four racks at 4+1, and hold 60% of `usable_bytes`. The operator adds one in a
fifth rack. In the control it goes in one of the four. On a3dc86a data_columns_that_fit
(src/keeper/space/room.cpp:67) then allows a rack one column of a segment, so the one new server bounds
the whole group. `add-server` checks the room only of groups that lose a server or gain a shard
(src/admin/room_check.cpp:71).
"""

import sys
import time
from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, summary, tally


isolate()
SIZE = 16_000
with Cluster(servers=12, racks=4, memory="192MiB", shards=2, fold_age_ms=200) as cluster:
    census(cluster, "put", "k", 1000, SIZE)
    time.sleep(2)
    keys = int(0.6 * until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity") / SIZE)
    if set(census(cluster, "put", "k", keys, SIZE)) != {"="}:
        sys.exit("the keys were not stored")
    time.sleep(2)
    print(summary(cluster, 3))
    _, address = cluster.extra_server(memory="192MiB")
    done = cluster.run("add-server", address, rack="rack-0" if CONTROL else "rack-4", timeout_s=60)
    print("add-server exits with", done.returncode, (done.stdout or done.stderr[-200:]).decode().strip())
    time.sleep(10)
    print(summary(cluster, 3))
    print(cluster.run("put", "k0", "x").stderr.decode().strip())
    letters = census(cluster, "put", "k", 1000, SIZE)
verdict(
    set(letters) == {"="},
    f"puts over existing keys afterwards: {tally(letters)}".replace("unavailable", "refused"),
)
