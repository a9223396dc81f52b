#!/usr/bin/env python3
"""A drain that follows a bulk load, and `tessera wait`, is refused for lack of room or leaves puts working.

operations.md: a drain is refused "if the remaining servers lack the room". The check leaves out what is
still in the logs. On small servers that can be all the data. In the control the cluster rests for 10 s first,
and the drain is refused.
"""
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import census, must
from lib.racked import Racked

isolate()
with Racked(racks="abcdab", memory="192MiB", code="3+1", shards=4, silence_ms=3000) as cluster:
    store = Resp(cluster.gateway(threads=1))
    assert set(census(cluster, "put", "k", 49_500, 1200)) == {"="}
    time.sleep(10 if CONTROL else 0)
    must(cluster, "wait", timeout_s=30)
    assert store("SET", "probe", 0) == "OK"
    code = cluster.tell("drain", cluster.addresses["memd-0"], timeout_s=60)
    time.sleep(8)
    refused = sum(reply != "OK" for reply in store.all(("SET", f"probe:{n}", n) for n in range(100)))
    status = cluster.status()
verdict(
    not refused,
    f"the drain exited {code}; then {refused} of 100 puts were refused,"
    f" with {status['live_bytes'] >> 20} MiB of {status['usable_bytes'] >> 20} usable",
)
