#!/usr/bin/env python3
"""A sync is unknown if a loss has been accepted since its mark, also when etcd came back from the power cut
as an older copy (docs/archive.md, "Waiting for the disk"; docs/promises.md).

etcd's folder is copied, and a first power cut is mended. A game then reads its loss mark and pays in, and the
power fails again before that is on disk. etcd comes back from the copy, and the operator takes the manual's
steps. The game's sync must not end OK for a payment that is gone. In the control etcd keeps its own disk.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()

KEYS = [f"gems:{n}" for n in range(10)]


def pid_of(node):
    return int((cluster.dir / "pids" / f"{node}.pid").read_text())


def cut_power(just_before=lambda: None, meanwhile=lambda: None):
    pids = [pid_of(node) for node in sorted(cluster.pids)]
    just_before()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, number)
    time.sleep(0.5)
    meanwhile()
    for node in cluster.pids:
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)


def is_synced(key, mark):
    try:
        client.sync(key, since=mark, timeout=5)
        return True
    except tessera.OutcomeUnknown:
        return False


def pay():
    for key in KEYS:
        assert client.increment(key, 100, request_id="order-1182") == 100


def take_the_copy():
    if not CONTROL:
        shutil.rmtree(etcd), copy.rename(etcd)


with Cluster(memory="256MiB", shards=2, archive=True) as cluster:
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
    etcd, copy = cluster.dir / "etcd", cluster.dir / "copy"
    os.kill(pid_of("etcd"), signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    os.kill(pid_of("etcd"), signal.SIGCONT)

    cut_power()
    until(
        lambda: all(cluster.run("put", key, 0, sync=True).returncode == 0 for key in KEYS), 60, "a cold start"
    )
    time.sleep(17)  # Eras are 16 s apart.
    client = tessera.Client()
    assert client.multi_get(KEYS) == [b"0"] * len(KEYS)
    mark = client.stats()["loss_mark"]
    cut_power(pay, take_the_copy)
    if not CONTROL:
        until(lambda: cluster.run("recover-etcd").returncode == 0, 30, "recover-etcd")
        for words in (["accept-loss", "--yes"], ["restore", *archivers, "--keep-existing", "--allow-older"]):
            if (done := cluster.run(*words)).returncode:
                sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")
    until(lambda: all(cluster.run("get", key).returncode == 0 for key in KEYS), 60, "the keys are back")
    confirmed = [key for key in KEYS if is_synced(key, mark)]
    gone = [key for key in KEYS if client.get(key) != b"100"]
    if not gone:
        sys.exit("every payment reached the disks")
wrong = set(gone) & set(confirmed)
verdict(
    not wrong,
    f"the power cut undid {len(gone)} of {len(KEYS)} payments, and the syncs of {len(wrong)} of those ended "
    "OK",
)
