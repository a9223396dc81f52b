#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

The profiles are backed up, and later no longer archived. Power and etcd are lost. In a new cluster the
operator restores the backup in two parts, then the archive, and ends the restore in parts with --finish. In
the control the profiles were never archived.
"""

from lib.archived import Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:", *([] if CONTROL else ["profile:"]))
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS, "inventory:ann"], "saved"))
    cluster.must("backup", backup)
    cluster.archive("inventory:")
    cluster.must("sync", "inventory:ann")
    cluster.lose_etcd_too()
    cluster.restore_parts(backup)
    cluster.must("restore", backup, "--finish", *beside())
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
