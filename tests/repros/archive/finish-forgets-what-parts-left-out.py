#!/usr/bin/env python3
# Marks: test
"""No key that the backup has is absent after its restore (docs/backup.md).

The parts are restored with --archive. The archive then cannot be read, so --finish with it is refused, and
the operator gives --finish --without-archive. In the control --finish gets the archive.
"""

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, "sword"))
    cluster.must("backup", backup)
    cluster.must("put", "inventory:ann", "later", "--sync")
    cluster.lose_etcd_too()
    cluster.restore_parts(backup)
    if not CONTROL:
        cluster.kill(*ARCHIVERS)
    if cluster.run("restore", backup, "--finish", *beside()).returncode:
        cluster.must("restore", backup, "--finish", "--without-archive")
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
