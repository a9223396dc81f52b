#!/usr/bin/env python3
"""A restore from the archive needs --allow-torn only if a transaction may be left in part (docs/archive.md).

Players trade, and all of it is synced. Two servers then restart, which takes one shard's index and blocks of
the others. In the control the operator passes the flag.
"""

import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(200)]
SWORD = b"sword" * 4000

with Archived(shards=6, homes=6) as cluster:
    cluster.archive("inventory:")
    with cluster.client() as client:
        for seller, buyer in TRADES:
            client.put(seller, SWORD)
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, SWORD)])
        client.sync("", all_keys=True)
    time.sleep(3)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    first, *others = ({shard["home"], *shard["standbys"]} for shard in cluster.status()["shards"])
    if all(each == first for each in others):
        sys.exit("the shards share their servers")
    nodes = [cluster.node_at(address) for address in first]
    for node in nodes:
        cluster.processes[node].kill()
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    until(lambda: b"segment" in cluster.run("accept-loss").stdout, 30, "the loss is seen")
    cluster.must("accept-loss", "--yes")
    done = cluster.run("restore", *ARCHIVERS.values(), "--keep-existing", *["--allow-torn"] * CONTROL)
    if done.returncode:
        verdict(False, f"the restore exited with {done.returncode}: {done.stderr[-200:]}")
    with cluster.client() as client:
        torn = sum(client.multi_get(trade) != [None, SWORD] for trade in TRADES)
verdict(torn == 0, f"{torn} of {len(TRADES)} trades are not whole")
