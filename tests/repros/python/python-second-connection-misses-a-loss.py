#!/usr/bin/env python3
# Marks: test
"""A sync with no mark fails for any loss since the Python client opened (docs/archive.md).

A game stores a purchase, and the power fails before the archivers have it. The cluster starts cold. The game
is then told to stop, and its signal handler syncs the key. A handler that interrupts a call uses a second
connection, which opens only now and so knows of no loss. The sync succeeds although the purchase is gone.
In the control the signal comes between two calls.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()
outcomes = []


def on_signal(*_):
    os.kill(home, signal.SIGCONT)
    try:
        game.sync("inventory:ann{@0}")
        outcomes.append("OK")
    except tessera.Error as error:
        outcomes.append(error.status.name)


with Cluster(memory="256MiB", archive=True) as cluster:
    game = tessera.Client(cluster.env["TESSERA_CONFIG"])
    game.put("inventory:ann{@0}", "apple")
    game.sync("inventory:ann{@0}")
    pause(*(pid for node, pid in cluster.pids.items() if node.startswith("archiver")))
    game.put("inventory:ann{@0}", "apple,sword")
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in cluster.pids.values():
            os.kill(pid, number)
    time.sleep(0.3)
    for node in sorted(cluster.pids):
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)
    until(lambda: cluster.run("sync", "probe").returncode == 0, 60, "the cluster is loaded")
    if (inventory := game.get("inventory:ann{@0}")) != b"apple":
        sys.exit(f"the inventory is {inventory}")
    home = int((cluster.dir / "pids" / f"{cluster.node_at(cluster.home())}.pid").read_text())
    signal.signal(signal.SIGHUP, on_signal)
    pause(home)  # This only makes sure that the signal meets the get.
    threading.Timer(0.05, os.kill, (os.getpid(), signal.SIGHUP)).start()
    time.sleep(0.2) if CONTROL else game.get("match:7{@0}")
    until(lambda: outcomes, 15, "the handler has run")
verdict(outcomes == ["UNKNOWN"], f"the sword is gone, and its sync ended as {outcomes[0]}")
