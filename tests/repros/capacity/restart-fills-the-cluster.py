#!/usr/bin/env python3
"""A cluster at 72% still takes puts once a server has been restarted by the manual, and it is whole again.

The room depends on the order in which servers have joined, which a restart changes. The control restarts
nothing. With RESTARTS=0,1,2,3,4,5,6 the earlier order returns, and the room with it.
"""
import os
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import census, must
from lib.racked import Racked

RESTARTS, MEMORY = os.environ.get("RESTARTS", "0").split(","), os.environ.get("MEMORY", "192MiB")
isolate()
with Racked("abcdeab", memory=MEMORY, code="3+1", shards=4) as cluster:
    store = Resp(cluster.gateway(threads=1))
    assert set(census(cluster, "put", "k", 70_000, 1200)) == {"="}
    time.sleep(6)
    before = cluster.status()["usable_bytes"]
    for node in [] if CONTROL else [f"memd-{n}" for n in RESTARTS]:
        must(cluster, "ok-to-stop", cluster.addresses[node], wait=True, timeout_s=60)
        cluster.kill(node), cluster.boot(node), time.sleep(0.5)
    must(cluster, "wait", timeout_s=60), time.sleep(15)
    refused = sum(reply != "OK" for reply in store.all(("SET", f"probe:{n}", n) for n in range(100)))
    status = cluster.status()
verdict(
    not refused,
    f"{refused} of 100 puts were refused; {status['live_bytes'] >> 20} MiB are stored, and usable went"
    f" from {before >> 20} to {status['usable_bytes'] >> 20} MiB",
)
