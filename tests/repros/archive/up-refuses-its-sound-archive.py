#!/usr/bin/env python3
# Marks: test
"""`tessera up --archive` brings back the synced keys, given one archiver's disk (docs/archive.md).

At a power cut, the first archiver is one unsynced write ahead of the second. One byte of an earlier batch of
the first is damaged. The second has every synced key. `up` cannot know that, so it must have a way to be
told. The control leaves the unsynced write out.
"""

import os
import signal
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    assert cluster.run("put", "inventory:ann", "sword", sync=True).returncode == 0
    assert cluster.run("put", "inventory:bo", "shield", sync=True).returncode == 0
    time.sleep(1.5)
    pause(cluster.pids["archiver-1"])
    if not CONTROL:
        assert cluster.run("put", "inventory:cy", "stick").returncode == 0
    time.sleep(0.3)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in cluster.pids.values():
            os.kill(pid, number)
    time.sleep(1)
    for file in (cluster.dir / "archive/archiver-0").rglob("shard-*"):
        file.write_bytes(file.read_bytes().replace(b"sword", b"swore"))
    up = cluster.run("up", dir=cluster.dir, **cluster.flags)
    assert CONTROL or (up.returncode and b"--allow-older" in up.stderr), up
    if not CONTROL:
        up = cluster.run("up", dir=cluster.dir, allow_older=True, **cluster.flags)
    value = cluster.run("get", "inventory:ann").stdout
verdict(value == b"sword", f"up exited with {up.returncode}: {up.stderr.decode().strip()[-100:]}")
