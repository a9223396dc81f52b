#!/usr/bin/env python3
# Marks: test
"""An archiver that has --config loads the cluster after a power cut, or says in its log why it does not
(docs/archive.md, "Setting it up" and "After a power cut").

After the cut, one archiver starts with --config, and the other without it. Both answer, and both have every
key. The one without it has drawn its last line later. In the control it is the other way round.
"""

import os
import re
import signal
import struct
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()


def pid_of(node):
    return int((cluster.dir / "pids" / f"{node}.pid").read_text())


def kill(*nodes):
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for node in nodes:
            os.kill(pid_of(node), number)
    time.sleep(0.3)


def start(*nodes):
    for node in nodes:
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)


def start_archiver(number, *flags):
    node = f"archiver-{number}"
    words = ["--dir", cluster.dir / "archive" / node, "--listen", archivers[number]]
    words += ["--secret-file", cluster.dir / "secret", *flags]
    return cluster.spawn(
        cluster.tessera, "archiver", *words, stderr=open(cluster.dir / f"own-{node}.log", "a")
    )


def serves():
    try:
        return bool(client.multi_get([f"probe:{n}" for n in range(40)], timeout=1))
    except tessera.Error:
        return False


def within(seconds, check):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if check():
            return True
        time.sleep(0.1)
    return False


def save(keys, value):
    mark = client.stats()["loss_mark"]
    client.multi_put({key: value for key in keys})
    client.sync("", since=mark, all_keys=True)


def log_of(role):
    return "".join(log.read_text() for log in sorted(cluster.dir.rglob(f"*{role}*.log")))


def folder_of(number):
    return next((cluster.dir / "archive" / f"archiver-{number}").iterdir())


def line_time(folder):
    """The highest top of the folder's lines (docs/formats.md)."""
    lines = [file.read_bytes() for file in folder.glob("line.*")]
    return max(
        struct.unpack_from("<Q", line, at + 56)[0] for line in lines for at in range(32, len(line), 72)
    )


KEYS = [f"inventory:{n}" for n in range(20)]

with Cluster(memory="256MiB", shards=2, archive=True) as cluster:
    cluster.has_backup = True
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    archivers = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
    client = tessera.Client()
    kill("archiver-1"), start("archiver-1")
    save(KEYS, "sword")
    time.sleep(8)
    earlier, later = 1, 0
    kill("archiver-1")  # Two that run may draw their lines in step for good.
    until(lambda: line_time(folder_of(later)) > line_time(folder_of(earlier)), 30, "a later line is drawn")
    kill(*(node for node in cluster.pids if node != "archiver-1"))
    start(*(node for node in cluster.pids if not node.startswith("archiver")))
    start_archiver(later if CONTROL else earlier, "--config", cluster.env["TESSERA_CONFIG"])
    start_archiver(earlier if CONTROL else later)
    is_loaded = within(30, serves) and set(client.multi_get(KEYS)) == {b"sword"}
    said = [line for line in log_of("own-archiver").splitlines() if "listening on" not in line]
verdict(
    is_loaded,
    f"the cluster was {'' if is_loaded else 'not '}loaded within 30 s, and the archivers said {said}",
)
