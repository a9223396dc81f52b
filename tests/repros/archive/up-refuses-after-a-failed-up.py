#!/usr/bin/env python3
"""`tessera up --archive` brings the keys back, unless a copy is gone or damaged (docs/archive.md).

An archiver dies while `up` waits for it to get the keys, so `up` fails. No file is touched, and no sync has
succeeded since. The next `up` must work. In the control the archiver lives.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    cluster.run("put", "inventory:ann", "sword", "--sync").check_returncode()
    cluster.run("down", dir=cluster.dir).check_returncode()
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    up = cluster.spawn(*cluster.command("up", dir=cluster.dir, **cluster.flags), **quiet)
    while not (cluster.dir / "archive/next").is_symlink():
        assert up.poll() is None
    if not CONTROL:
        pid = int((cluster.dir / "pids/archiver-1.pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        time.sleep(2)
        os.kill(pid, signal.SIGKILL)
    time.sleep(3)
    up.terminate()
    up.wait()
    cluster.run("down", dir=cluster.dir)
    again = cluster.run("up", dir=cluster.dir, **cluster.flags)
    value = cluster.run("get", "inventory:ann").stdout
verdict(value == b"sword", f"the next up exited with {again.returncode}: {again.stderr[-120:]}")
