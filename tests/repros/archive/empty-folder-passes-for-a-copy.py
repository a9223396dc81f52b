#!/usr/bin/env python3
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

At a power cut, one archiver's disk goes back to before a synced write, and the other's is not mounted.
The cold start must wait until it is. In the control it is mounted from the start.
"""

import shutil

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    folder, disk = cluster.dir / "archiver-1", cluster.dir / "disk"
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    put_disk_back = cluster.copy_disk("archiver-0")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.cut_power(lambda: (put_disk_back(), CONTROL or folder.rename(disk)))
    cluster.await_log("serves again", "not mounted")
    if not CONTROL:
        cluster.kill("archiver-1")
        shutil.rmtree(folder)
        disk.rename(folder)
        cluster.boot("archiver-1")
    cluster.await_cold_start()
    cluster.run("restore", *ARCHIVERS.values(), "--keep-existing")
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
