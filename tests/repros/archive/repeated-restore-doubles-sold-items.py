#!/usr/bin/env python3
# Marks: test
"""A backup's restore can be run again (docs/backup.md), and leaves the archived keys alone.

A cluster is backed up, and then swords are sold in synced transactions. After a power cut and the cold start,
the operator restores the backup. Not having seen it end, the operator runs it again. In the control it
runs once.
"""


from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict


tessera = isolate_with_package()
SALES = [(f"inventory:ann:{n}", f"inventory:bo:{n}") for n in range(20)]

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
    cluster.cut_power()
    cluster.await_cold_start()
    for _ in range(1 if CONTROL else 2):
        cluster.run("restore", backup, "--keep-existing")
    with cluster.client() as client:
        doubled = sum(all(client.get(key) for key in keys) for keys in SALES)
        profile = client.get("profile:ann")
verdict(
    doubled == 0 and profile, f"{doubled} of {len(SALES)} sold swords have two owners; profile: {profile}"
)
