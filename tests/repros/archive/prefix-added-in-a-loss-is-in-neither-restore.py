#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

After a cold start the orders await their backup. The operator adds their prefix to the archive. The backup
is restored while the archivers stand still, and the power fails again. In the control no prefix is added.
"""

import signal
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict


tessera = isolate_with_package()
ORDERS = [f"order:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(ORDERS, "paid"))
    cluster.must("backup", backup)
    time.sleep(2)
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.archive("inventory:", *([] if CONTROL else ["order:"]))
    for node in ARCHIVERS:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    cluster.must("restore", backup, "--keep-existing")
    cluster.cut_power()
    cluster.kill(*ARCHIVERS)
    cluster.accept_loss()
    cluster.restore_both(backup, [cluster.dir / node for node in ARCHIVERS], archive_first=True)
    with cluster.client() as client:
        absent = sum(client.get(key) is None for key in ORDERS)
verdict(absent == 0, f"{absent} of {len(ORDERS)} backed-up keys are absent")
