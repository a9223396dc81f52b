#!/usr/bin/env python3
# Marks: test
"""No key that the backup has is absent after its restore (docs/backup.md).

Every key is archived, so the parts, which are restored with --archive, write nothing. The operator ends with
a bare `restore --finish --without-archive`, and heeds a refusal. The control names the backup at once.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys, backup = "backup", cluster.dir / "monday.backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, "sword"))
    cluster.must("backup", backup)
    cluster.must("put", "inventory:ann", "later", "--sync")
    cluster.lose_etcd_too()
    cluster.restore_parts(backup)
    if CONTROL or cluster.run("restore", "--finish", "--without-archive").returncode:
        cluster.must("restore", backup, "--finish", "--without-archive")
    with cluster.client() as client:
        absent = client.multi_get(KEYS).count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
