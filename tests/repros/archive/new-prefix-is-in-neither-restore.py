#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and then the archive bring back the keys of both (docs/archive.md, "After a loss").

A backup has the orders. The operator adds their prefix to the archive, and the servers lose their power
before the archivers, which are stalled here, have got them. The operator takes the manual's steps. The
backup's restore leaves the orders to the archive, whose files lack them. In the control the prefix is not
added. A refusal would be right too.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, until, verdict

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


ORDERS = [f"order:{n}" for n in range(50)]

with Cluster(memory="256MiB", shards=2, archive=True) as cluster:
    cluster.other_keys = "backup"
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", must("archive"))
    choice = ["archive", "--to", archivers[0], "--to", archivers[1], "--prefix", "inventory:"]
    must(*choice)
    with tessera.Client() as client:
        client.multi_put({key: "paid" for key in ["inventory:ann", *ORDERS]})
        client.sync("inventory:ann")
    must("backup", cluster.dir / "monday.backup")
    send(signal.SIGSTOP, "archiver-0", "archiver-1")
    if not CONTROL:
        must(*choice, "--prefix", "order:", "--no-wait")
    time.sleep(2)
    send(signal.SIGKILL, *cluster.pids)
    time.sleep(0.5)
    start("etcd", *(node for node in cluster.pids if node.startswith(("memd", "keeper"))))
    until(lambda: b"shard" in cluster.run("accept-loss").stdout.lower(), 30, "the loss is seen")
    time.sleep(3)
    must("accept-loss", "--yes")
    folders = [cluster.dir / "archive" / node for node in ("archiver-0", "archiver-1")]
    done = cluster.run("restore", cluster.dir / "monday.backup", *(f"--archive={f}" for f in folders))
    absent = 0
    with tessera.Client() as client:
        for key in ORDERS:
            with contextlib.suppress(tessera.Error):
                absent += client.get(key, timeout=0.3) is None
verdict(
    absent == 0 and done.returncode == 0,
    f"{absent} of {len(ORDERS)} backed-up keys are absent; exit code {done.returncode}",
)
