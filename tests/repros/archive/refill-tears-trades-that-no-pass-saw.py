#!/usr/bin/env python3
"""A restore from the archive "refuses if it may leave a transaction in part" (CHANGELOG.md, "Upgrading").

The archivers are down, the operator adds a prefix, and players trade. Two servers' blocks are lost, so the
operator accepts that, starts the archivers and restores. Each trade must be whole or undone, or the restore
must refuse. In the control no prefix is added.
"""

import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict


tessera = isolate_with_package()
TRADES = [(f"inventory:ann:{n}", f"inventory:bo:{n}") for n in range(200)]
SWORD, COINS = b"sword" * 4000, b"coins" * 4000

with Archived(servers=5, shards=1) as cluster:
    cluster.archive("inventory:")
    with cluster.client() as client:
        for seller, buyer in TRADES:
            client.multi_put({seller: SWORD, buyer: COINS})
        client.sync("", all_keys=True)
        time.sleep(2)
        cluster.kill(*ARCHIVERS)
        if not CONTROL:
            prefixes = "--prefix=inventory:", "--prefix=order:"
            cluster.must("archive", *(f"--to={a}" for a in ARCHIVERS.values()), *prefixes, "--no-wait")
        time.sleep(1)
        for keys in TRADES:
            client.transact(keys, lambda items: [items[1].value, items[0].value])
    time.sleep(3)
    cluster.lose_blocks()
    for node in ARCHIVERS:
        cluster.boot(node)
    until(lambda: cluster.run("restore", "--check", *ARCHIVERS.values()).returncode == 0, 20, "they answer")
    done = cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    if done.returncode and b"--allow-" not in done.stderr:
        sys.exit(f"the restore failed: {done.stderr[-300:]}")
    with cluster.client() as client:
        torn = 0 if done.returncode else sum(client.get(a) == client.get(b) for a, b in TRADES)
verdict(torn == 0, f"{torn} of {len(TRADES)} trades are torn; the restore exited with {done.returncode}")
