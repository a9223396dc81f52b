#!/usr/bin/env python3
"""With --overwrite, a key "goes back to the file's value" (docs/backup.md).

After a cold start the backup's restore with --keep-existing is interrupted in its last wait, and run again to
its end. The cluster goes on, and a bug spoils its keys. So the operator takes all of them back to that
backup. In the control the first restore is not interrupted.
"""

import signal
import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
KEYS = "inventory:ann", "profile:ann"

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    for key in KEYS:
        cluster.must("put", key, "good")
    cluster.must("backup", backup)
    time.sleep(2)
    cluster.cut_power()
    cluster.await_cold_start()
    keepers = [] if CONTROL else [cluster.processes[node] for node in cluster.keepers]
    for keeper in keepers:
        keeper.send_signal(signal.SIGSTOP)
    restore = cluster.start("restore", backup, "--keep-existing")
    time.sleep(5)
    restore.terminate()
    restore.wait()
    for keeper in keepers:
        keeper.send_signal(signal.SIGCONT)
    time.sleep(5)
    cluster.must("restore", backup, "--keep-existing")
    for key in KEYS:
        cluster.must("put", key, "spoiled")
    cluster.must("restore", backup, "--overwrite")
    values = [cluster.run("get", key).stdout.decode() for key in KEYS]
verdict(values == ["good", "good"], f"the rollback exited with 0, and left {values}")
