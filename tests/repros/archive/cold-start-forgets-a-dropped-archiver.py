#!/usr/bin/env python3
# Marks: test
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

A write is synced to two archivers, and the second is dropped. At a power cut, the first one's disk goes back
to before that write. Neither the cold start nor a restore of chosen keys may take it. In the control that
disk stays as it is.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
FIRST = ARCHIVERS["archiver-0"]

with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    put_disk_back = cluster.copy_disk("archiver-0")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.must("archive", "--to", FIRST, "--prefix", "inventory:")
    cluster.must("put", "inventory:bo", "shield", "--sync")
    cluster.kill("archiver-1")
    del cluster.processes["archiver-1"]
    cluster.cut_power(lambda: CONTROL or put_disk_back())
    cluster.await_log("serves again", "was dropped", "fallen behind")
    cluster.run("accept-loss", "--yes")
    cluster.run("restore", FIRST, "--prefix", "inventory:", "--keep-existing")
    cluster.run("restore", FIRST, cluster.dir / "archiver-1", "--keep-existing", "--allow-older")
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
