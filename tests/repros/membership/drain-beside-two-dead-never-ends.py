#!/usr/bin/env python3
"""A drain that lacks the room is refused, also beside two long-dead servers.

operations.md: "protection never drops", and a drain is "refused if the remaining servers lack the room".
2+1 in three racks of four. Two servers of rack c die, and the cluster becomes whole. A third is drained,
although the last one cannot take a block of every segment. The control has so little data that it can.
"""

import time

from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, summary
from lib.racked import Racked

isolate()
with Racked(racks="aaaabbbbcccc", code="2+1", shards=2) as cluster:
    *dead, drained, _ = cluster.in_rack("c")
    for server in dead:
        cluster.kill(server)
        time.sleep(1.5)
        must(cluster, "wait", timeout_s=30)
    assert set(census(cluster, "put", "k", 8000 if CONTROL else 28_000, 20_000)) == {"="}
    time.sleep(3)
    must(cluster, "wait", timeout_s=30)
    print(summary(cluster, 3), flush=True)
    code = cluster.tell("drain", cluster.addresses[drained], timeout_s=25)
    cluster.tell("wait", timeout_s=5)
    print(summary(cluster, 3), flush=True)
    whole = cluster.status()["whole"]
verdict(code != 3 and whole, f"drain exits {code}; whole afterwards: {whole}")
