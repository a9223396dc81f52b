#!/usr/bin/env python3
"""A restore from the archive refuses if it may leave a transaction in part (docs/archive.md).

Two servers' blocks are lost, and the operator accepts that. Until the restore, no archiver gets any change.
Players trade meanwhile, and then more blocks are lost. Each trade must be whole or undone, or the restore
must refuse. In the control there is no second loss.
"""

import sys
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
TRADES = [(f"inventory:ann:{n}", f"inventory:bo:{n}") for n in range(200)]
SWORD, COINS = b"sword" * 4000, b"coins" * 4000

with Archived(servers=5, shards=1) as cluster:
    cluster.archive("inventory:")
    with cluster.client() as client:
        for seller, buyer in TRADES:
            client.multi_put({seller: SWORD, buyer: COINS})
        client.sync("", all_keys=True)
    time.sleep(3)
    cluster.lose_blocks()
    with cluster.client() as client:
        for keys in TRADES:
            try:
                client.transact(keys, lambda items: [items[1].value, items[0].value])
            except tessera.Error as error:
                assert error.status.name == "LOST", error
    if not CONTROL:
        time.sleep(3)
        cluster.lose_blocks()
    done = cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    if done.returncode and (CONTROL or b"--allow-torn" not in done.stderr):
        sys.exit(f"the restore failed: {done.stderr[-300:]}")
    with cluster.client() as client:
        torn = 0 if done.returncode else sum(client.get(a) == client.get(b) for a, b in TRADES)
verdict(torn == 0, f"{torn} of {len(TRADES)} trades are torn; the restore exited with {done.returncode}")
