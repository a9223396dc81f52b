#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts a power cut, and a backup that is restored first leaves the archived keys to the
archive (docs/archive.md, "After a loss").

The inventories are archived, and a backup is made. Then the operator adds the orders to the archive, and
a game saves and syncs both. A power cut takes etcd's data too, so the operator creates a cluster for the
restore. The backup's restore says that it has left the archived keys out, and the archive's follows. The
control makes the backup after the change. With --scan, the backup is a scan that is made after the
change. A restore that refuses would be right too.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

os.environ["LD_LIBRARY_PATH"] = str(BIN.parent / "lib")
isolate()
sys.path.insert(0, str(CHECKOUT / "python"))
import tessera  # noqa: E402


def send(number, *nodes):
    for node in nodes:
        os.kill(int((cluster.dir / "pids" / f"{node}.pid").read_text()), number)


def start(*nodes):
    for node in nodes:
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)


def must(*words):
    done = cluster.run(*words)
    if done.returncode:
        sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")
    return done.stdout.decode()


KEYS = [f"{kind}:{n}" for kind in ("inventory", "order") for n in range(50)]
SCAN = ["--scan"] if "--scan" in sys.argv else []

with Cluster(memory="256MiB", servers=6, code="4+1", shards=2, archive=True) as cluster:
    cluster.other_keys = "backup"
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", must("archive"))
    choice = ["archive", "--to", archivers[0], "--to", archivers[1], "--prefix", "inventory:"]
    backup = cluster.dir / "monday.backup"
    must(*choice)
    with tessera.Client() as client:
        client.multi_put({key: "old" for key in KEYS})
        steps = [["backup", backup, *SCAN], [*choice, "--prefix", "order:"]]
        for words in reversed(steps) if CONTROL or SCAN else steps:
            must(*words)
        client.multi_put({key: "synced" for key in KEYS})
        client.sync("", all_keys=True)
    send(signal.SIGKILL, *cluster.pids)
    time.sleep(0.5)
    shutil.rmtree(cluster.dir / "etcd")
    start(*sorted(cluster.pids, key=lambda node: node != "etcd"))
    must("create", "--for-restore", "--code", "4+1", "--shards", 2)
    if cluster.run("restore", backup, "--keep-existing").returncode:
        must("restore", backup, *(f"--archive={address}" for address in archivers))
    with tessera.Client() as client:
        old = sum(value != b"synced" for value in client.multi_get(KEYS))
verdict(old == 0, f"{old} of {len(KEYS)} synced keys are old")
