#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

After a cold start the orders await their backup, and the operator adds their prefix to the archive. The power
fails again. The operator accepts the loss, and restores the backup and then the archive, as it asks. In the
control no prefix is added.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"order:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS, "inventory:ann"], "paid"))
        client.sync("", all_keys=True)
    cluster.must("backup", backup)
    time.sleep(2)
    cluster.cut_power()
    cluster.await_cold_start()
    if not CONTROL:
        words = [f"--to={address}" for address in ARCHIVERS.values()]
        cluster.start("archive", *words, "--prefix=inventory:", "--prefix=order:")
    time.sleep(5)
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    for node in ARCHIVERS:
        cluster.boot(node)
    cluster.restore_both(backup)
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} orders that the backup restored are absent")
