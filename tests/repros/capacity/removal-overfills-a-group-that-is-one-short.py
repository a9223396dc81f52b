#!/usr/bin/env python3
"""`remove-server` is refused if it would fill the cluster, also while a server of another group is down.

docs/operations.md ("refused if the others could not hold the data") and docs/sizing.md. Groups of five and
three servers at 2+1 have three shards and one, the fullest at 70%. A server of the first dies and is
rebuilt. Its removal would send a shard to the second group, which has no room for it, and in the control
that is refused.
Otherwise a server of the second group is down for the moment.
"""

import time

from lib.harness import CONTROL, Refused, Resp, isolate, verdict
from lib.membership import summary
from lib.racked import Racked

isolate()
with Racked(groups="00000111", code="2+1", shards=4, memory="512MiB") as cluster:
    cluster.load("put", "a", 5000, 4000)
    time.sleep(3)
    room = 4 * min(shard["usable_bytes"] for shard in cluster.status()["shards"])
    assert not cluster.load("put", "b", int(0.7 * room / 4010) - 5000, 4000)["failure"]
    time.sleep(3)
    print(summary(cluster, 3))
    cluster.kill("memd-4")
    cluster.wait_whole(60)
    if not CONTROL:
        cluster.kill("memd-7")
        time.sleep(2)
    cluster.tell("remove-server", cluster.addresses["memd-4"])
    if not CONTROL:
        cluster.boot("memd-7")
    time.sleep(3)
    cluster.tell("wait", timeout_s=60)
    time.sleep(5)
    print(summary(cluster, 3))
    store = Resp(cluster.gateway(unordered=True, threads=1))
    refused = [r for r in store.all(("SET", f"probe:{n}", n) for n in range(200)) if isinstance(r, Refused)]
verdict(not refused, f"{len(refused)} of 200 puts are refused {refused[:1]}")
