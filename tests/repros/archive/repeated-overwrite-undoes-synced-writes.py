#!/usr/bin/env python3
# Marks: test
"""After a loss a backup leaves the archived keys to the archive, and a restore that stops is to be run again
"with --overwrite if it had that flag" (docs/backup.md).

After a cold start the operator restores the backup with --overwrite. The keepers stand still, so it is
interrupted in its last wait, and later run again. In the control the keepers go on.
"""

import signal
import time

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    cluster.must("put", "inventory:ann", "stick")
    cluster.must("backup", backup)
    cluster.must("put", "inventory:ann", "sword", "--sync")
    time.sleep(2)
    cluster.cut_power()
    cluster.await_cold_start()
    keepers = [] if CONTROL else [cluster.processes[node] for node in cluster.keepers]
    for keeper in keepers:
        keeper.send_signal(signal.SIGSTOP)
    words = ["restore", backup, "--overwrite"]
    restore = cluster.start(*words)
    time.sleep(2)
    if restore.poll() == 1:
        words += beside()
        restore = cluster.start(*words)
    time.sleep(5)
    restore.terminate()
    code = restore.wait()
    for keeper in keepers:
        keeper.send_signal(signal.SIGCONT)
    time.sleep(5)
    if code:
        cluster.run(*words)
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the first restore exited with {code}, and the synced sword is now {value!r}")
