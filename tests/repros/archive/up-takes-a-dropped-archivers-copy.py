#!/usr/bin/env python3
# Marks: test
"""A restore refuses "if a damaged copy has come further than the sound ones" (docs/archive.md).

One of the two archivers of `tessera up` dies, and its user goes on with the other, so syncs succeed. That
one's copy of a synced write is then damaged. The next `up` must refuse, or bring the write back. In the
control nothing is damaged.
"""

import re
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    first = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())[0]
    assert cluster.run("put", "inventory:ann", "stick", sync=True).returncode == 0
    time.sleep(1.5)
    cluster.signal("archiver-1")
    assert cluster.run("archive", to=first, all=True, no_wait=True).returncode == 0
    assert cluster.run("put", "inventory:ann", "sword", sync=True).returncode == 0
    assert cluster.run("down", dir=cluster.dir).returncode == 0
    if not CONTROL:
        for file in (cluster.dir / "archive/archiver-0").rglob("shard-*"):
            file.write_bytes(file.read_bytes().replace(b"sword", b"swore"))
    up = cluster.run("up", dir=cluster.dir, **cluster.flags)
    value = cluster.run("get", "inventory:ann").stdout
verdict(value == b"sword" or (up.returncode and not CONTROL), f"up exited with {up.returncode}; got {value}")
