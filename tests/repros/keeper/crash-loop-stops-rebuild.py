#!/usr/bin/env python3
"""A group that has enough servers without one becomes whole within 20 s while that one keeps crashing, a
second after each start.

Servers of 16 GiB have blocks of 16 MiB, and the keepers' links carry 1 Gbit/s. It touches about 3 GB.
In the control the server stays dead. On 7f6d071, src/upkeep/mover.cpp:103 throws away every unfinished
block whenever any server comes or goes.
"""

import subprocess
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=7, memory="16GiB", apart=True, shards=2, log_size="32MiB", silence_ms=2000) as cluster:
    for part in range(5):
        until(
            lambda: not cluster.load("put", f"{part}:", 10_000, 12_000)["failure"], 20, "the data is loaded"
        )
    time.sleep(3)
    for keeper in cluster.keepers:
        subprocess.run(
            [
                "tc",
                "qdisc",
                "add",
                "dev",
                keeper,
                "root",
                "tbf",
                "rate",
                "1gbit",
                "burst",
                "256kb",
                "latency",
                "20ms",
            ],
            check=True,
        )
    holders = [server for server in cluster.status()["servers"] if not server["homes"] + server["standbys"]]
    cluster.kill(
        victim := cluster.node_at(max(holders, key=lambda server: server["allocated_bytes"])["address"])
    )
    start, stop = time.monotonic(), threading.Event()

    def restart():
        while not CONTROL and not stop.wait(1):  # The shipped unit's RestartSec.
            cluster.boot(victim)
            stop.wait(1)
            cluster.kill(victim)

    (loop := threading.Thread(target=restart, daemon=True)).start()
    time.sleep(0.5)
    while not (status := cluster.status())["whole"] and time.monotonic() - start < 20:
        time.sleep(0.2)
    took = time.monotonic() - start
    stop.set(), loop.join()
verdict(
    status["whole"],
    (
        f"{'whole' if status['whole'] else 'not whole'} after {took:.1f} s, with"
        f" {status['moved_bytes'] >> 20} MiB rebuilt"
    ),
)
