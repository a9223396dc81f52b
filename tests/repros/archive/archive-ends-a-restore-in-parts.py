#!/usr/bin/env python3
# Marks: test
"""With --for-restore, no key is absent until the restore has finished (docs/backup.md).

A power cut takes etcd too. After the backup's first part the operator restores the archive by itself,
before the second part's turn. In the control both parts come first.
"""

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS, "inventory:ann"], "saved"))
        client.sync("", all_keys=True)
    cluster.must("backup", backup)
    cluster.must("put", "inventory:ann", "later", "--sync")
    cluster.lose_etcd_too()
    cluster.restore_parts(backup, parts=["1/2"])
    steps = [ARCHIVERS.values(), (backup, "--part", "2/2", *beside())]
    for words in reversed(steps) if CONTROL else steps:
        cluster.run("restore", *words, "--keep-existing")
    cluster.run("restore", backup, "--finish", *beside())
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
