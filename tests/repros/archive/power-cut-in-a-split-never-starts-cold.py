#!/usr/bin/env python3
"""After a power cut in the middle of a split, with no other fault, an archiver loads the cluster by itself.

docs/archive.md, "After a power cut". In the control, the cut comes 5 s after the split.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict

KEYS = 300_000

isolate()
with Cluster(memory="1GiB", shards=1, archive=True) as cluster:
    cluster.fill("key", KEYS, 500)
    time.sleep(3)
    cluster.run("split", 2, no_wait=True).check_returncode()
    until(lambda: len(cluster.status()["shards"]) == 2, 40, "the shard splits")
    time.sleep(5 if CONTROL else 0)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in cluster.pids.values():
            os.kill(pid, number)
    time.sleep(1)
    for node in sorted(cluster.pids, key=lambda node: node.startswith("archiver")):
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)
    end, serves = time.monotonic() + 25, False
    while not serves and time.monotonic() < end:
        serves = cluster.run("get", "absent", timeout_ms=1000).returncode == 1
        time.sleep(0.1)
    is_loaded = serves and cluster.load("get", "key", KEYS, 500)["not_right"] == 0
    logs = "".join(log.read_text() for log in cluster.dir.rglob("archiver*.log"))
    said = [line for line in logs.splitlines() if "listening on" not in line]
verdict(is_loaded, f"the cluster was {'' if is_loaded else 'not '}loaded within 25 s; archivers said {said}")
