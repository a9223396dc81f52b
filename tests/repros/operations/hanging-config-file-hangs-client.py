#!/usr/bin/env python3
"""A client outlives a stall of its servers although the file system of its configuration hangs too.

A client that finds no server reads its file again. A lease stands in for a network file system that the same
fault has cut off: it blocks every open for 45 s. The control takes no lease.
"""

import fcntl
import os
import signal
import time

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
signal.signal(signal.SIGIO, signal.SIG_IGN)
with Cluster(memory="256MiB", silence_ms=5000) as cluster:
    file = cluster.dir / "mounted.toml"
    file.write_text((cluster.dir / "cluster.toml").read_text())
    redis = Resp(cluster.gateway(config=file, threads=1))
    redis("SET", "match", "x")
    held = os.open(file, os.O_RDWR)
    CONTROL or fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    time.sleep(1)
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    pause(*servers)
    in_background(lambda: [time.sleep(1.5), *(os.kill(pid, signal.SIGCONT) for pid in servers)])
    start, answer = time.monotonic(), None
    try:
        while time.monotonic() - start < 5:
            answer = redis("GET", "match")
    except TimeoutError:
        answer = "nothing for 15 s"
verdict(answer == b"x", f"the gateway's last answer was {answer!r}")
