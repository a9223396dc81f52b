#!/usr/bin/env python3
"""In a cluster made with --for-restore, the archive's restore "replaces all keys of its prefixes", so a
synced trade is whole (docs/archive.md).

A cluster of 0.4.0 is backed up and upgraded. Swords are sold, and that is synced. Power and etcd are lost,
and the operator restores the backup and then the archive. In the control all is new from the start.
"""

import os
import time

from lib import harness
from lib.archived import ARCHIVERS, Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate_with_package, verdict

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
tessera = isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(50)]

harness.BIN = NEW if CONTROL else OLD
with Archived(shards=2) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({seller: "sword" for seller, _ in TRADES})
    cluster.must("backup", backup)
    harness.BIN, cluster.tessera = NEW, str(NEW / "tessera")
    for node in [*cluster.keepers, *ARCHIVERS]:
        cluster.processes[node].terminate()
        cluster.processes[node].wait()
        cluster.boot(node)
        cluster.wait_whole(60)
    with cluster.client() as client:
        for seller, buyer in TRADES:
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, "sword")])
        client.sync("", all_keys=True)
    time.sleep(2)
    cluster.lose_etcd_too()
    cluster.restore_both(backup)
    with cluster.client() as client:
        owners = [sum(client.get(key) is not None for key in trade) for trade in TRADES]
verdict(set(owners) == {1}, f"of {len(TRADES)} swords, {owners.count(2)} are doubled, {owners.count(0)} gone")
