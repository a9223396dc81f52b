#!/usr/bin/env python3
"""A cluster that is 0.2% full takes puts while `m` of its servers are out.

promises.md §4: with more than one server out, only "a cluster that is nearly full or is largely rewritten
meanwhile refuses puts". Here 6+3 on eleven servers of 512 MiB with 16 shards has 539 MiB usable, holds 1
MiB, and says "can lose 3". Three servers die, and the logs take most of the others.
In the control one server dies.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(code="6+3", servers=11, memory="512MiB", shards=16) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1))
    store.all(("SET", f"old:{n}", "x" * 500) for n in range(2000)), time.sleep(3)
    before = cluster.status()
    for address in cluster.by_duty()[-1 if CONTROL else -3 :]:
        cluster.signal(cluster.node_at(address))
    time.sleep(12)
    refused = 200 - store.all(("SET", f"new:{n}", "x") for n in range(200)).count("OK")
    after = cluster.status()
verdict(
    refused == 0,
    f"{before['live_bytes'] >> 10} KiB stored of {before['usable_bytes'] >> 20} MiB usable; 12 s after the "
    f"crashes {after['usable_bytes'] >> 20} MiB are usable, and {refused} of 200 puts are refused",
)
