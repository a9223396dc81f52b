#!/usr/bin/env python3
"""A nearly empty cluster takes puts while `m` of its servers are out, however many shards it has.

promises.md §4: with more than one server out, only "a cluster that is nearly full or is largely rewritten
meanwhile refuses puts". 3+2 on five servers of 384 MiB has eight shards. Two servers die, and each of the
others then holds all eight logs, which leaves too little for segments. In the control one server dies.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(code="3+2", servers=5, memory="384MiB", shards=8) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1))
    store.all(("SET", f"old:{n}", "x" * 500) for n in range(2000)), time.sleep(3)
    before = cluster.status()
    for address in cluster.by_duty()[-1 if CONTROL else -2 :]:
        cluster.signal(cluster.node_at(address))
    time.sleep(12)
    refused = 200 - store.all(("SET", f"new:{n}", "x") for n in range(200)).count("OK")
    after = cluster.status()
verdict(
    refused == 0,
    f"{before['live_bytes'] >> 10} KiB stored of {before['usable_bytes'] >> 20} MiB usable; 12 s after the "
    f"crashes {after['usable_bytes'] >> 20} MiB are usable, and {refused} of 200 puts are refused",
)
