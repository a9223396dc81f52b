#!/usr/bin/env python3
# Marks: test
"""A synced write outlasts `tessera down` and `up --archive` (docs/archive.md).

The user starts a further archiver with `tessera start`, and lists it in place of the first two. The next `up`
must bring back a write that was synced to it, or refuse. In the control the list stays as it was.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    assert cluster.run("put", "inventory:ann", "stick", sync=True).returncode == 0
    further = cluster.run("start", "archiver-2", dir=cluster.dir).stdout.decode().strip()
    if further and not CONTROL:
        assert cluster.run("archive", to=further, all=True).returncode == 0
    assert cluster.run("put", "inventory:ann", "sword", sync=True).returncode == 0
    assert cluster.run("down", dir=cluster.dir).returncode == 0
    up = cluster.run("up", dir=cluster.dir, **cluster.flags)
    value = cluster.run("get", "inventory:ann").stdout
verdict(value == b"sword" or (up.returncode and not CONTROL), f"up exited with {up.returncode}; got {value}")
