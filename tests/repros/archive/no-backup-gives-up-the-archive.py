#!/usr/bin/env python3
# Marks: test
"""An operator who has an archive and no backup loses no synced key by saying so.

Two servers' blocks are lost. The operator runs `accept-loss --yes --no-backup`, and restores the archive only
if that is refused. The control restores the archive first.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS = [f"inventory:{n}" for n in range(200)]

with Archived(servers=5, shards=1) as cluster:
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put(dict.fromkeys(KEYS, b"sword" * 8000))
        client.sync("", all_keys=True)
    time.sleep(3)
    cluster.lose_blocks()
    if CONTROL or b"--without-archive" in cluster.run("accept-loss", yes=True, no_backup=True).stderr:
        cluster.must("restore", *ARCHIVERS.values(), "--keep-existing")
    with cluster.client() as client:
        absent = sum(client.get(key) is None for key in KEYS)
verdict(not absent, f"{absent} of {len(KEYS)} synced keys are absent")
