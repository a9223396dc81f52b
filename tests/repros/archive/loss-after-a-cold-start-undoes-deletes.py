#!/usr/bin/env python3
# Marks: test
"""A restore from the archive writes only the keys that are lost, "so no deleted key comes back"
(docs/archive.md), and `accept-loss` gives up only what it lists (docs/operations.md).

After a cold start the unarchived keys await their backup. Archived keys are deleted while the archivers are
behind. The operator runs the two commands of docs/backup.md. `accept-loss` lists only unarchived keys, but
the backup's restore then asks for the archive's. In the control the operator leaves `accept-loss` out.
"""

import time

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, "potion"))
        client.sync("", all_keys=True)
    cluster.must("backup", backup)
    time.sleep(2)
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.kill(*ARCHIVERS)
    with cluster.client() as client:
        assert all(client.delete(key) for key in KEYS)
    if not CONTROL:
        cluster.run("accept-loss", "--yes")
    for node in ARCHIVERS:
        cluster.boot(node)
    if cluster.run("restore", backup, "--keep-existing").returncode:
        cluster.must("restore", backup, *beside())
    with cluster.client() as client:
        back = sum(client.get(key) is not None for key in KEYS)
verdict(back == 0, f"{back} of {len(KEYS)} deleted keys are back, although no server failed since")
