#!/usr/bin/env python3
"""A drain of a group is refused for lack of room or leaves puts working, also if servers have restarted.

operations.md: a drain is refused "if the remaining servers lack the room". The check once took servers to
have joined in the spec's order, while keepers go by the real one. Two servers of the remaining group are
restarted first, except in the control.
"""
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import census, must
from lib.racked import Racked

RESTARTS = [] if CONTROL else [7, 12]
isolate()
with Racked("abcdeab" * 2, "0" * 7 + "1" * 7, memory="192MiB", code="3+1", shards=4) as cluster:
    store = Resp(cluster.gateway(threads=1))
    assert set(census(cluster, "put", "k", 70_000, 1200)) == {"="}
    for node in (f"memd-{n}" for n in RESTARTS):
        must(cluster, "ok-to-stop", cluster.addresses[node], wait=True, timeout_s=60)
        cluster.kill(node), cluster.boot(node), time.sleep(0.5)
    time.sleep(6)
    must(cluster, "wait", timeout_s=60)
    assert store("SET", "probe", 0) == "OK"
    code = cluster.tell("drain", *(cluster.addresses[f"memd-{n}"] for n in range(7)), timeout_s=90)
    must(cluster, "wait", timeout_s=60), time.sleep(5)
    refused = sum(reply != "OK" for reply in store.all(("SET", f"probe:{n}", n) for n in range(100)))
    status = cluster.status()
verdict(
    not refused,
    f"the drain exited {code}; then {refused} of 100 puts were refused,"
    f" with {status['live_bytes'] >> 20} MiB of {status['usable_bytes'] >> 20} usable",
)
