#!/usr/bin/env python3
"""A restore gives up "when the cluster has not answered for 30 s" (docs/backup.md).

All memory servers restart in a restore's last wait, here that of `restore --finish`, while the keepers live.
A short pause of the keepers puts the fault in that wait. In the control the servers stay up.
"""

import contextlib
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(shards=1, for_restore=True) as cluster:
    for node in cluster.keepers:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    words = cluster.command("restore", "--finish", "--without-backup", "--without-archive")
    restore = cluster.spawn(*words, stderr=subprocess.PIPE)
    assert b"keepers" in restore.stderr.readline()
    if not CONTROL:
        cluster.kill(*cluster.servers)
        for node in cluster.servers:
            cluster.boot(node)
        time.sleep(1)
    for node in cluster.keepers:
        cluster.processes[node].send_signal(signal.SIGCONT)
    with contextlib.suppress(subprocess.TimeoutExpired):
        restore.wait(60)
    code = restore.returncode
verdict(code is not None, f"60 s later, the restore's exit code is {code}")
