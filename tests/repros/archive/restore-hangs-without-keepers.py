#!/usr/bin/env python3
# Marks: test
"""A restore gives up when the cluster has not answered for 30 s, or when it is interrupted (docs/backup.md).

The keepers crash before a restore's last step, here `restore --finish`, which waits for them to end the
loss. The operator interrupts it. In the control the keepers live.
"""

import contextlib
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(shards=1, for_restore=True) as cluster:
    if not CONTROL:
        cluster.kill(*cluster.keepers)
    restore = cluster.start("restore", "--finish", "--without-backup", "--without-archive")
    time.sleep(3)
    assert CONTROL or restore.poll() is None
    restore.send_signal(signal.SIGTERM)
    with contextlib.suppress(subprocess.TimeoutExpired):
        restore.wait(40)
    code = restore.returncode
verdict(code is not None, f"40 s after SIGTERM, the restore's exit code is {code}")
