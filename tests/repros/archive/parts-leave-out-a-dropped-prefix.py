#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup and the archive bring back the keys of both (docs/archive.md, "After a loss").

The profiles are backed up, and later no longer archived. After a power cut the operator restores the backup
in two parts and then the archive, as they ask, and ends the restore in parts with --finish. No command says
that the backup is needed again. In the control the profiles were never archived.
"""

from lib.archived import ARCHIVERS, Archived, beside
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
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    folders = [cluster.dir / node for node in ARCHIVERS]
    cluster.restore_parts(backup, folders)
    cluster.must("restore", backup, "--finish", *beside(folders))
    with cluster.client() as client:
        absent = [client.get(key) for key in KEYS].count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
