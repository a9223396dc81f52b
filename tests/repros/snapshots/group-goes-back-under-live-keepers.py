#!/usr/bin/env python3
"""While keepers run, servers that are put back to a snapshot answer nobody, so no get returns an old value.

Every server goes back to a snapshot that is 10 s old, which takes 3 s, and clients open meanwhile. The
keepers are the last witnesses, and a client that reaches the servers before them must wait for their
verdict. The control only pauses the servers.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
MEMORY = 256 << 20


def region_of(pid):
    spans = [
        [int(n, 16) for n in line.split()[0].split("-")]
        for line in open(f"/proc/{pid}/maps")
        if " rw" in line
    ]
    return os.open(f"/proc/{pid}/mem", os.O_RDWR), max(spans, key=lambda span: span[1] - span[0])[0]


def signal_all(number):
    for pid in servers:
        os.kill(pid, number)


with Cluster(servers=5, memory="256MiB", shards=2) as cluster:
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    regions = [region_of(pid) for pid in servers]
    cluster.run("put", "gold", 100).check_returncode()
    time.sleep(4)  # It is folded, so only the directories change while they are copied.
    snapshots = [os.pread(memory, MEMORY, base) for memory, base in regions]
    signal_all(signal.SIGSTOP)
    directories = [os.pread(memory, 2 << 20, base) for memory, base in regions]
    signal_all(signal.SIGCONT)
    time.sleep(3)
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(7)
    signal_all(signal.SIGSTOP)
    time.sleep(3)
    for (memory, base), snapshot, directory in zip(regions, snapshots, directories) if not CONTROL else ():
        os.pwrite(memory, snapshot, base), os.pwrite(memory, directory, base)
    gets = []
    for _ in range(5):
        gets.append(cluster.start("get", "gold", stdout=subprocess.PIPE))
        time.sleep(0.1)
    signal_all(signal.SIGCONT)
    answers = [get.communicate()[0].decode() or "an error" for get in gets]
    time.sleep(3)
    later = cluster.run("get", "gold")
verdict(
    "100" not in answers and later.stdout != b"100",
    f"after 40 was acknowledged, gets returned {answers},"
    f" and later {(later.stdout + later.stderr).decode().strip()!r}",
)
