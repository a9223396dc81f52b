#!/usr/bin/env python3
"""Once a restore has ended, the archivers get all keys again and syncs succeed (docs/archive.md, "When an
archiver fails").

The shards are split. Later all machines but the archivers' lose their power, and etcd comes back from a
copy from before the split. The operator accepts the loss and restores from the archive. The control
leaves the split out.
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


with Cluster(memory="384MiB", shards=2, archive=True) as cluster:
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", must("archive"))
    send(signal.SIGKILL, "etcd")
    time.sleep(0.3)
    shutil.copytree(cluster.dir / "etcd", cluster.dir / "copy")
    start("etcd")
    time.sleep(3)
    if not CONTROL:
        must("split", 4)
    must("put", "inventory:ann", "sword", "--sync")
    nodes = ["etcd", *(node for node in cluster.pids if node.startswith(("memd", "keeper")))]
    send(signal.SIGSTOP, *nodes), send(signal.SIGKILL, *nodes)
    time.sleep(0.3)
    shutil.rmtree(cluster.dir / "etcd")
    (cluster.dir / "copy").rename(cluster.dir / "etcd")
    start(*nodes)
    time.sleep(12)  # An archiver may load the cluster.
    if cluster.run("accept-loss", "--yes").returncode == 0:
        must("restore", *archivers, "--keep-existing", "--allow-older")
    with tessera.Client() as client:
        assert client.get("inventory:ann") == b"sword"
        client.put("inventory:ann", "shield")
        try:
            client.sync("inventory:ann", since=client.stats()["loss_mark"], timeout=40)
            outcome = "OK"
        except tessera.Error as error:
            outcome = str(error)
verdict(outcome == "OK", f"a sync of up to 40 s ended as {outcome}")
