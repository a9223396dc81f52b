#!/usr/bin/env python3
"""A group that lacks two servers takes their replacements one at a time.

docs/runbook.md (TesseraDegraded, TesseraServerDown) and docs/operations.md ("Many machines can each run
add-server for themselves"). Two groups of six at 4+2 have 16 shards, and two servers of one die, which the
code covers. The control adds both in one command.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(servers=12, groups=2, code="4+2", shards=16, memory="512MiB") as cluster:
    cluster.load("put", "k", 1000, 100)
    for server in [s for s in cluster.status()["servers"] if s["group"] == 1][-2:]:
        cluster.signal(cluster.node_at(server["address"]))
    time.sleep(4)
    spares = [cluster.extra_server(memory="512MiB")[1] for _ in range(2)]
    tries = [spares] if CONTROL else [[spare] for spare in spares]
    results = [cluster.run("add-server", *some, group=1, no_wait=True) for some in tries]
    refusals = [done.stderr.decode().strip() for done in results if done.returncode]
verdict(not refusals, f"{len(refusals)} of {len(tries)} commands were refused: {refusals[:1]}")
