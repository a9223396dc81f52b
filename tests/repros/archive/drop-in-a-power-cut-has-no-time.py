#!/usr/bin/env python3
"""A restore that may lack synced writes needs --allow-older (docs/archive.md, "After a loss").

At a power cut, the first archiver's disk goes back to before a synced write. The operator drops the second
while only etcd is up again. The cold start must not take the old copy. In the control the servers are up too.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, until, verdict

isolate()
FIRST = ARCHIVERS["archiver-0"]
DROP = "archive", "--to", FIRST, "--prefix", "inventory:", "--no-wait"


def in_the_dark():
    put_disk_back()
    if not CONTROL:
        cluster.boot("etcd-0")
        until(lambda: cluster.run("tune").returncode == 0, 60, "etcd is back")
        cluster.run(*DROP)
        cluster.kill("etcd-0")


with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick", "--sync")
    put_disk_back = cluster.copy_disk("archiver-0")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.kill("archiver-1")
    del cluster.processes["archiver-1"]
    cluster.cut_power(in_the_dark)
    cluster.await_log("serves again", "was dropped", "7201: connection refused")
    cluster.must(*DROP)
    cluster.await_log("serves again", "was dropped", "fallen behind")
    cluster.run("accept-loss", "--yes")
    cluster.run("restore", FIRST, cluster.dir / "archiver-1", "--keep-existing", "--allow-older")
    value = cluster.run("get", "inventory:ann").stdout.decode()
verdict(value == "sword", f"the synced sword is now {value!r}")
