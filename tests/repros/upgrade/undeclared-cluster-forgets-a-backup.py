#!/usr/bin/env python3
"""A cold start makes no backed-up key absent (docs/recovery.md).

Release 0.4.0 began the archive, and nobody has declared --other-keys since the roll, although
`tessera upgrade` demands it. The cluster's first backup is taken while etcd and both archivers are down, and
the power fails before any returns. The control declares `--other-keys backup`.
"""

import sys

from lib import harness
from lib.archived import ARCHIVERS, Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN

isolate()
harness.BIN = OLD
with Archived(shards=2) as cluster:
    cluster.other_keys = None
    cluster.archive("inventory:")
    roll(cluster, NEW, *cluster.keepers, *ARCHIVERS)
    cluster.archive("inventory:")
    if b"--other-keys" not in cluster.run("upgrade", "--force").stderr:
        sys.exit("the upgrade does not demand the choice")
    if CONTROL:
        cluster.must("archive", "--other-keys=backup")
    cluster.must("put", "profile:ann", "level 50")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    cluster.kill(*cluster.etcds, *ARCHIVERS)
    cluster.must("backup", cluster.dir / "monday.backup")
    cluster.cut_power()
    cluster.await_cold_start()
    code = cluster.run("get", "profile:ann").returncode
    if code != 1:
        cluster.must("restore", cluster.dir / "monday.backup", "--keep-existing")
    values = [cluster.run("get", key).stdout for key in ("profile:ann", "inventory:ann")]
verdict(
    values == [b"level 50", b"sword"],
    f"a get of a backed-up key exited with {code}, where 1 means absent. In the end the keys had {values}",
)
