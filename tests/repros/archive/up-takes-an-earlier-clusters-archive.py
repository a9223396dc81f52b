#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts `tessera down` and `up --archive` (docs/archive.md).

The user rehearses the loss of etcd in the folder of `up`, with `create --for-restore`, and archives the new
cluster. The next `up` must bring back a write that was synced to that one, or refuse. In the control there is
no rehearsal.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    assert cluster.run("put", "inventory:ann", "stick", sync=True).returncode == 0
    if not CONTROL:
        archivers = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
        for pid in cluster.pids.values():
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(cluster.dir / "etcd")
        for node in sorted(cluster.pids, key=lambda node: node != "etcd"):
            subprocess.run(
                cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True
            )
        cluster.run("create", "--for-restore", code="4+1", shards=1).check_returncode()
        cluster.run("restore", *archivers, "--keep-existing").check_returncode()
        cluster.run("archive", "--all", *(f"--to={address}" for address in archivers)).check_returncode()
    assert cluster.run("put", "inventory:ann", "sword", sync=True).returncode == 0
    assert cluster.run("down", dir=cluster.dir).returncode == 0
    up = cluster.run("up", dir=cluster.dir, **cluster.flags)
    value = cluster.run("get", "inventory:ann").stdout
is_refused = b"--allow-older" in up.stderr and not CONTROL
verdict(value == b"sword" or is_refused, f"up exited with {up.returncode}; got {value}")
