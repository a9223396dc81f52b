#!/usr/bin/env python3
# Marks: test
"""After a loss, a backup brings back the keys that are not archived, "in either order" (docs/archive.md).

The archivers are out, as with full disks, so the operator stops archiving the profiles. These change,
and are backed up. After a power cut the operator restores the archive and then the backup. The
profiles must be those of the backup. In the control the archivers stay up.
"""

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, until, verdict

tessera = isolate_with_package()
KEYS = [f"profile:{n}" for n in range(50)]

with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:", "profile:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS[:25], "inventory:ann"], "old"))
        client.sync("", all_keys=True)
        if CONTROL:
            cluster.archive("inventory:")
        else:
            cluster.kill(*ARCHIVERS)
            change = cluster.start("archive", *(f"--to={a}" for a in ARCHIVERS.values()), prefix="inventory:")
            until(lambda: b"profile:" not in cluster.run("archive").stdout, 20, "the prefix is dropped")
            change.kill()
        client.multi_put(dict.fromkeys(KEYS, "new"))
    cluster.must("backup", backup)
    cluster.kill(*ARCHIVERS)
    for node in ARCHIVERS:
        del cluster.processes[node]
    cluster.cut_power()
    cluster.accept_loss()
    cluster.restore_both(backup, [cluster.dir / node for node in ARCHIVERS], archive_first=True)
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"old"), values.count(None)
verdict(old + absent == 0, f"of {len(KEYS)} keys of the backup, {old} are older and {absent} absent")
