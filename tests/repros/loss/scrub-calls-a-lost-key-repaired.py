#!/usr/bin/env python3
"""`tessera scrub` "exits with 1 if something is beyond repair" (docs/operations.md).

A key's index entry is damaged in both copies, so the key is lost. In the control only the standby's is.
"""

import os

from lib.damage import Holder, index_entries
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    _, entries = index_entries(cluster)
    home, standby = Holder(cluster, cluster.home()), Holder(
        cluster, cluster.status()["shards"][0]["standbys"][0]
    )
    for at in entries:
        for holder in [standby] if CONTROL else [standby, home]:
            os.pwrite(holder.memory, bytes(range(1, 17)), at - home.base + holder.base)
    scrub = cluster.run("scrub")
    is_lost = b"lost" in cluster.run("get", "sword").stderr
verdict(
    scrub.returncode == is_lost,
    f"the scrub exited with {scrub.returncode} and said {scrub.stdout}; the key is lost: {is_lost}",
)
