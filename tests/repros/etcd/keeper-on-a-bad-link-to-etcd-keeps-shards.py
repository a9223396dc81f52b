#!/usr/bin/env python3
"""A keeper whose link to etcd loses packets leaves its shards to a healthy one, so a crash costs under 10 s.

docs/promises.md section 4 asks only for one keeper that reaches etcd and the servers. One of two keepers
loses 60% of its packets to and from etcd, and reaches the servers well. Six seconds later, or with
`--at-once` in the same moment, a home is killed. That is done six times, since much depends on which packets
are lost. LOSS sets their percentage. In the control none is lost.
"""

import os
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


isolate()
LOSS = 0 if CONTROL else int(os.environ.get("LOSS", 60))
waits = []
with ByHand(apart=True, shards=8, memory="1GiB") as cluster:
    for _ in range(6):
        until(lambda: cluster.status()["whole"], 60, "whole")
        shard = cluster.status()["shards"][0]
        ends = cluster.ips[shard["keeper"].partition("#")[0]], cluster.ips["etcd-0"]
        drops = "".join(
            f"ip saddr {a} ip daddr {b} numgen random mod 100 < {LOSS} drop; " for a, b in (ends, ends[::-1])
        )
        nft(f"table ip lossy {{ chain f {{ type filter hook forward priority 0; {drops}}}; }}")
        time.sleep(0 if "--at-once" in sys.argv else 6)
        waits.append(cluster.failover_seconds(30) or 30)
        nft("delete table ip lossy")
        # New keepers share the shards again at once.
        cluster.kill(*cluster.keepers)
        for node in cluster.node_at(shard["home"]), *cluster.keepers:
            cluster.boot(node)
        time.sleep(4)
verdict(max(waits) < 10, "service resumed after " + ", ".join(f"{wait:.1f}" for wait in waits) + " s")
