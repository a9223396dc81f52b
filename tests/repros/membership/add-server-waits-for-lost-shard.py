#!/usr/bin/env python3
"""add-server returns once the new servers have joined, also while a shard's index is lost, since that is
step 2 of the runbook's TesseraDataUnreadable.

Promises O47 and O18. Two servers die for good, and two new ones are added in their place. They were a
shard's home and standby; in the control only one dies.

On 7f6d071, the command waits for a fresh report of every shard (src/cli/progress.cpp:80). A shard with
no copy has none until step 3, accept-loss, has run.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(shards=2) as cluster:
    cluster.load("put", "k", 2000, 500)
    shard = cluster.status()["shards"][0]
    cluster.kill(
        *(cluster.node_at(address) for address in [shard["home"], *shard["standbys"]][: 1 if CONTROL else 2])
    )
    time.sleep(3)
    new = [cluster.extra_server()[1] for _ in range(2)]
    added = cluster.run("add-server", *new, timeout_s=25)
    print((added.stderr + added.stdout).decode().splitlines()[-1])
    joined = sum(server["joined"] for server in cluster.status()["servers"] if server["address"] in new)
verdict(
    added.returncode == 0,
    f"add-server exited {added.returncode} within a limit of 25 s, and {joined} of 2 servers had joined",
)
