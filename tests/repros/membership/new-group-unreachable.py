#!/usr/bin/env python3
"""Writes go on when a new group fails before it holds anything: its shards stay on the servers that have
them.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, verdict

KEYS = 200_000
with Cluster(servers=6, memory="512MiB") as cluster:
    new = [cluster.extra_server(memory="512MiB") for _ in range(5)]
    keepers = [name for name in cluster.pids if name.startswith("keeper")]
    for keeper in keepers:  # For a moment, so that the order below is certain.
        cluster.signal(keeper, signal.SIGSTOP)
    cluster.run("add-server", *(address for _, address in new), group=1, no_wait=True).check_returncode()
    for process, _ in [] if CONTROL else new:  # The new rack loses power.
        process.kill(), process.wait()
    for keeper in keepers:
        cluster.signal(keeper, signal.SIGCONT)
    time.sleep(3)
    stored, start = 0, None
    # Each load gives up after 2 s of failures.
    while stored < KEYS and (start is None or time.monotonic() < start + 15):
        stored += cluster.load("put", f"{stored}:", KEYS - stored, 1200)["stored"]
        start = start or time.monotonic()
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    stored == KEYS,
    f"{stored} of {KEYS} keys were stored, with {time.monotonic() - start:.0f} s of further tries",
)
