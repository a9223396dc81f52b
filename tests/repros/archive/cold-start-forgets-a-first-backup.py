#!/usr/bin/env python3
# Marks: test
"""With `--other-keys backup`, no key that is not archived is absent after a cold start, and an archived one
has its last synced write or a later one (docs/archive.md, "After a power cut").

The machines with disks fail first, which are those of etcd and of the archivers. The game goes on, and the
cluster's first backup is taken, of which no disk of the cluster hears. Then the rest lose power. In the
control all lose it together.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    for _ in range(2):  # By the end of the second, the views list the streams.
        cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "stick")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    if not CONTROL:
        cluster.kill(*cluster.etcds, *ARCHIVERS)
    cluster.must("put", "inventory:ann", "shield")
    cluster.must("put", "profile:ann", "level 50")
    cluster.must("backup", cluster.dir / "monday.backup")
    cluster.cut_power()
    cluster.await_cold_start()
    code = cluster.run("get", "profile:ann").returncode
    cluster.must("restore", cluster.dir / "monday.backup", "--keep-existing")
    item, profile = (cluster.run("get", key).stdout for key in ("inventory:ann", "profile:ann"))
verdict(
    code != 1 and profile == b"level 50" and item in (b"sword", b"shield"),
    f"a get of a backed-up key exited with {code}, where 1 means absent; then {item} and {profile}",
)
