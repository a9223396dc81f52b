#!/usr/bin/env python3
"""A group that has lost a server takes puts up to its usable size, and then refuses them as full (C44, C45).

3+2 on six servers, of which one is dead. Keys are put until that fails, and then some are put and
deleted. In the control no server is dead.
"""

import time

from lib.harness import CONTROL, Connections, isolate, verdict
from lib.membership import census, summary
from lib.racked import Racked

isolate()
with Racked(groups="000000", code="3+2", shards=1) as cluster:
    if not CONTROL:
        cluster.kill("memd-5")
    time.sleep(2)
    for batch in range(40):
        if set(census(cluster, "put", f"k{batch}-", 2000, 20_000, 3000)) != {"="}:
            break
    time.sleep(10)
    print(summary(cluster, 16))
    store = Connections(cluster.gateway(unordered=True, timeout_ms=3000), 8)
    puts = set(store.all(("SET", f"new{n}", "x" * 100_000) for n in range(16)))
    deletes = set(store.all(("DEL", f"k0-{n}") for n in range(16)))
    print(*(line for k in cluster.keepers for line in open(cluster.dir / f"{k}.log") if "error" in line))
    is_full = "FULL" in summary(cluster, 1)
verdict(is_full and deletes == {1}, f"full: {is_full}; puts got {puts}, and deletes {deletes}")
