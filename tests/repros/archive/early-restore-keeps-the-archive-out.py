#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts a power cut, and after a loss a backup leaves the archived keys to the archive
(docs/archive.md, "After a loss").

A game saves and syncs after a backup. After a power cut the operator starts the backup's restore, sees
that it waits, and accepts the loss in another terminal. She runs that restore again if it tells her to,
and then the archive's. The control accepts the loss first. With --create, etcd has lost its data too, and
she takes the steps in the manual's order, but the keepers start a moment after `create --for-restore`.
"""

import os
import shutil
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


KEYS = [f"inventory:{n}" for n in range(100)]
CREATE = "--create" in sys.argv

with Cluster(memory="256MiB", servers=6, code="4+1", shards=2, archive=True) as cluster:
    cluster.other_keys = "backup"
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    servers, keepers = ([node for node in cluster.pids if node.startswith(r)] for r in ("memd", "keeper"))
    backup = cluster.dir / "monday.backup"
    with tessera.Client() as client:
        client.multi_put({key: "old" for key in KEYS})
        must("backup", backup)
        client.multi_put({key: "synced" for key in KEYS})
        client.sync("", all_keys=True)
    send(signal.SIGKILL, *cluster.pids)
    time.sleep(0.5)
    if CREATE:
        shutil.rmtree(cluster.dir / "etcd")
        start("etcd", *servers)
        must("create", "--for-restore", "--code", "4+1", "--shards", 2)
    else:
        start("etcd", *servers, *keepers)
        until(lambda: b"shard" in cluster.run("accept-loss").stdout.lower(), 30, "the loss is seen")
        time.sleep(3)
    if not CONTROL:
        early = cluster.start("restore", backup, "--keep-existing")
        time.sleep(0.5)
    start(*keepers) if CREATE else must("accept-loss", "--yes")
    time.sleep(3)
    if not CONTROL:
        early.wait()
    folders = [cluster.dir / "archive" / node for node in ("archiver-0", "archiver-1")]
    said = must("restore", backup, *(f"--archive={folder}" for folder in folders)).split(":")[0]
    with tessera.Client() as client:
        old = sum(value != b"synced" for value in client.multi_get(KEYS))
verdict(old == 0, f"{old} of {len(KEYS)} synced keys are old; the archive's restore said: {said}")
