#!/usr/bin/env python3
"""If `tessera up` fails, it ends what it started (docs/operations.md).

An archiver dies while `up --archive` waits for it to get the keys. `up` must end, as it does when any other
of its processes dies. In the control the archiver lives.
"""

import contextlib
import os
import signal
import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    cluster.run("down", dir=cluster.dir).check_returncode()
    up = cluster.spawn(*cluster.command("up", dir=cluster.dir, **cluster.flags), stderr=subprocess.DEVNULL)
    while not (cluster.dir / "archive/next").is_symlink():
        assert up.poll() is None
    if not CONTROL:
        os.kill(int((cluster.dir / "pids/archiver-1.pid").read_text()), signal.SIGKILL)
    with contextlib.suppress(subprocess.TimeoutExpired):
        up.wait(130)  # Its other waits last for 120 s.
    code = up.returncode
verdict(code is not None, f"130 s later, the exit code of up is {code}")
