#!/usr/bin/env python3
# Marks: test
"""Once the archive has been restored, its keys serve while the others await a backup (docs/archive.md).

A cluster with a backup loses two servers' blocks, and the archive is restored. A game then deletes each
archived key, and puts it again. In the control the backup has been restored too.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict


tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(200)]

with Archived(servers=5, shards=1) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, b"sword" * 8000))
        client.sync("", all_keys=True)
    cluster.must("backup", cluster.dir / "monday.backup")
    time.sleep(3)
    cluster.lose_blocks()
    cluster.must("restore", *ARCHIVERS.values(), "--keep-existing")
    if CONTROL:
        cluster.must("restore", cluster.dir / "monday.backup", "--keep-existing")
    failures = []
    with cluster.client() as client:
        for key in KEYS:
            client.delete(key)
            try:
                client.put(key, "shield")
            except tessera.Error as error:
                failures.append(error.status.name)
            if len(failures) == 5:
                break
    sync = cluster.run("sync", KEYS[-1]).returncode
verdict(not failures, f"the first puts that failed: {failures}; a sync exited with {sync}")
