#!/usr/bin/env python3
"""The stop of a hung server, which the cluster has already dropped, does not wait for one that waits for it.

The group has k+m servers. A rolling restart reaches one server while another hangs, so its `before-stop`
waits for the rebuild. That needs the hung one to be restarted. In the control no restart is waiting.
"""

import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=5, shards=2, fold_age_ms=100) as cluster:
    cluster.fill("inv:", 100_000, 1000)
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    hung, waiting = cluster.servers[:2]
    cluster.signal(hung, signal.SIGSTOP)
    time.sleep(3)
    words = cluster.command("before-stop", listen=cluster.addresses[waiting])
    first = None if CONTROL else cluster.spawn(*words, stderr=subprocess.DEVNULL)
    time.sleep(8)
    stop = cluster.run("before-stop", listen=cluster.addresses[hung], timeout_s=30)
    waits = first is not None and first.poll() is None
    health = cluster.run("status").stdout.decode().partition("\n")[0]
said = (stop.stdout + stop.stderr).decode().strip().splitlines()[-1]
verdict(stop.returncode == 0, f"{health}; the first still waits: {waits}; the hung one's says: {said}")
