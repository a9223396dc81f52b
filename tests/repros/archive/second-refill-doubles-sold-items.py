#!/usr/bin/env python3
# Marks: test
"""A restore from the archive writes only lost keys, "so no deleted key comes back" (docs/archive.md).

A cluster with a backup loses two servers' blocks. The archive is restored, its keys serve, and swords are
sold in transactions. For the other keys the operator runs the two commands of docs/backup.md, `accept-loss`
and the backup's restore. That asks for the archive again. The control leaves this `accept-loss` out.
"""

import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict


tessera = isolate_with_package()
SALES = [(f"inventory:ann:{n}", f"inventory:bo:{n}") for n in range(200)]
SWORD = b"sword" * 4000


def has(client, key):
    return client.get(key) == SWORD


with Archived(servers=5, shards=1) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        for n, (seller, _) in enumerate(SALES):
            client.multi_put({seller: SWORD, f"profile:{n}": SWORD})
        client.sync("", all_keys=True)
    cluster.must("backup", backup)
    time.sleep(3)
    cluster.lose_blocks()
    cluster.must("restore", *ARCHIVERS.values(), "--keep-existing")
    with cluster.client() as client:
        for keys in SALES:
            client.transact(keys, lambda items: [tessera.Action.REMOVE, items[0].value])
    time.sleep(3)
    if not CONTROL:
        cluster.run("accept-loss", "--yes")
    if cluster.run("restore", backup, "--keep-existing").returncode:
        cluster.must("restore", backup, *beside(), "--allow-torn")
    cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    with cluster.client() as client:
        doubled = sum(has(client, seller) and has(client, buyer) for seller, buyer in SALES)
verdict(doubled == 0, f"{doubled} of {len(SALES)} sold swords have two owners")
