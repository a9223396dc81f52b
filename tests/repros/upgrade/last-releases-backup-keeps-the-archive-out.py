#!/usr/bin/env python3
"""In a new cluster, a backup and then the archive bring back every synced write (docs/archive.md).

The archive and the backup are of 0.4.0. The backup is no scan, and is younger than the archive. A power cut
takes etcd too, and this release restores both in the manual's order. In the control this release wrote them.
"""

import os

from lib import harness
from lib.archived import Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate_with_package, verdict

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
tessera = isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.
KEYS = [f"inventory:{n}" for n in range(50)]

harness.BIN = NEW if CONTROL else OLD
with Archived(shards=4) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put(dict.fromkeys([*KEYS[:25], "profile:ann"], "nothing"))
        cluster.must("backup", backup)
        client.multi_put(dict.fromkeys(KEYS, "sword"))
        client.sync("", all_keys=True)
    harness.BIN, cluster.tessera = NEW, str(NEW / "tessera")
    cluster.lose_etcd_too()
    cluster.restore_both(backup)
    with cluster.client() as client:
        values = [client.get(key) for key in KEYS]
old, absent = values.count(b"nothing"), values.count(None)
verdict(
    old + absent == 0,
    f"of {len(KEYS)} synced keys, {old} are old and {absent} absent",
)
