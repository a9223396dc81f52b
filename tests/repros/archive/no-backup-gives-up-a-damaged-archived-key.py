#!/usr/bin/env python3
# Marks: test
"""While an archive has yet to be restored, `accept-loss --no-backup` needs --without-archive too
(docs/operations.md).

A synced key's index entry is damaged in both copies. The operator, who has no backup, says so, and then
restores the archive. In the control the operator leaves --no-backup out.
"""

import os
import re

from lib.damage import Holder, index_entries
from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
with Cluster(memory="256MiB", shards=1, archive=True) as cluster:
    cluster.has_backup = True
    archivers = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
    _, entries = index_entries(cluster)
    cluster.run("sync", "sword").check_returncode()
    home, standby = Holder(cluster, cluster.home()), Holder(
        cluster, cluster.status()["shards"][0]["standbys"][0]
    )
    for at in entries:
        for holder in standby, home:
            os.pwrite(holder.memory, bytes(range(1, 17)), at - home.base + holder.base)
    cluster.run("scrub")
    until(lambda: b"records are gone" in cluster.run("accept-loss").stdout, 20, "the loss is seen")
    if CONTROL or cluster.run("accept-loss", "--yes", "--no-backup").returncode:
        cluster.run("accept-loss", "--yes").check_returncode()
    restore = cluster.run("restore", *archivers, "--keep-existing")
    got = cluster.run("get", "sword")
verdict(
    got.stdout == b"sold to ann",
    f"the restore exited with {restore.returncode}, and a get of the synced key with {got.returncode}",
)
