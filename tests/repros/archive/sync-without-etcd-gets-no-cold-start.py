#!/usr/bin/env python3
# Marks: open
"""A power cut that follows a successful sync needs no operator (docs/recovery.md).

Promise: P127. The archivers stall for 3 s, and etcd goes down meanwhile. They resume, and syncs succeed for
some seconds. Then the power fails. In the control etcd stays up.
"""

import signal
import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
KEYS = [f"inventory:{n}" for n in range(6)]
with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    for node in ARCHIVERS:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    for key in KEYS:
        cluster.must("put", key, "stick")
    time.sleep(3)
    if not CONTROL:
        cluster.kill("etcd-0")
    for node in ARCHIVERS:
        cluster.processes[node].send_signal(signal.SIGCONT)
    for key in KEYS:
        if cluster.run("put", key, "sword", "--sync").returncode:
            verdict(not CONTROL, "no sync succeeds")
        time.sleep(1.5)
    cluster.cut_power()
    cluster.await_log("serves again", "fallen behind")
    time.sleep(3)
    said = (cluster.dir / "archivers.log").read_text()
verdict(
    "serves again" in said, f"after six syncs and a power cut the archivers say {said.splitlines()[-1]!r}"
)
