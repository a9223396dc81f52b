#!/usr/bin/env python3
"""A drain is refused for lack of room or leaves puts working, also if a server is down while it is asked for.

While a server is down, no room is kept for a further loss. Once it is back, that room is kept again.

A cluster is 78% full. One server crashes, another is drained, and the first is started again. In the control
it is started before the drain.
"""
import os
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import must
from lib.racked import Racked

isolate()
with Racked("abcdefg", memory=os.environ.get("MEM", "192MiB"), code="3+1", shards=4) as cluster:
    store = Resp(cluster.gateway(threads=1))
    count = cluster.status()["usable_bytes"] * int(os.environ.get("FULL", 78)) // 100 // 8000
    assert any(cluster.load("put", "k", count, 8000)["stored"] == count for _ in range(3))
    time.sleep(4), cluster.kill("memd-5"), time.sleep(4)
    if CONTROL:
        cluster.boot("memd-5"), time.sleep(3), must(cluster, "wait", timeout_s=60)
    code = cluster.tell("drain", cluster.addresses["memd-1"], timeout_s=90)
    time.sleep(3)
    assert store("SET", "probe", 0) == "OK"
    if not CONTROL:
        cluster.boot("memd-5"), time.sleep(3), must(cluster, "wait", timeout_s=60)
    time.sleep(15)
    refused = sum(reply != "OK" for reply in store.all(("SET", f"probe:{n}", n) for n in range(100)))
    status = cluster.status()
verdict(
    not refused,
    f"the drain exited {code}; with every server up, {refused} of 100 puts were then refused,"
    f" with {status['live_bytes'] >> 20} MiB of {status['usable_bytes'] >> 20} usable",
)
