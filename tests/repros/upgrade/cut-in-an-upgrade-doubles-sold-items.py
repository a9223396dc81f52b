#!/usr/bin/env python3
"""After a cold start, a backup's restore "leaves the archived keys alone" (docs/archive.md).

A cluster of 0.4.0 is backed up, and then swords are sold in synced transactions. The power fails before the
upgrade's last step, which is a new backup, and everything starts as this release. The operator restores the
backup. In the control this release took it.
"""

import os

from lib import harness
from lib.archived import Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate_with_package, verdict

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
tessera = isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.
SALES = [(f"inventory:ann:{n}", f"inventory:bo:{n}") for n in range(20)]

harness.BIN = NEW if CONTROL else OLD
with Archived(shards=4) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({"profile:ann": "ann"} | {seller: "sword" for seller, _ in SALES})
        cluster.must("backup", backup)
        for keys in SALES:
            client.transact(keys, lambda items: [tessera.Action.REMOVE, "sword"])
            client.sync(keys[1])
    harness.BIN, cluster.tessera = NEW, str(NEW / "tessera")
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.must("restore", backup, "--keep-existing")
    with cluster.client() as client:
        doubled = sum(all(client.get(key) for key in keys) for keys in SALES)
        profile = client.get("profile:ann")
verdict(
    doubled == 0 and profile, f"{doubled} of {len(SALES)} sold swords have two owners; profile: {profile}"
)
