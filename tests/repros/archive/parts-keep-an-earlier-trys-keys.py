#!/usr/bin/env python3
# Marks: test
"""After a loss of every key, the restore replaces whatever an earlier try has left (docs/archive.md).

Swords are sold between Monday's backup and Tuesday's. After a power cut the operator restores one part of
Monday's by mistake, and then all parts of Tuesday's. The control restores Tuesday's as a whole.
"""

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(50)]

with Archived(shards=2) as cluster:
    monday, tuesday = cluster.dir / "monday.backup", cluster.dir / "tuesday.backup"
    with cluster.client() as client:
        client.multi_put({seller: "sword" for seller, _ in TRADES})
        cluster.must("backup", monday)
        for seller, buyer in TRADES:
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, "sword")])
    cluster.must("backup", tuesday)
    cluster.cut_power()
    cluster.accept_loss()
    cluster.must("restore", monday, "--part=1/2", "--overwrite", "--without-archive")
    if CONTROL:
        cluster.must("restore", tuesday, "--without-archive")
    else:
        for part in "1/2", "2/2":
            cluster.must("restore", tuesday, f"--part={part}", "--overwrite", "--without-archive")
        if cluster.run("restore", "--finish", "--without-archive").returncode:
            cluster.must("restore", tuesday, "--finish", "--without-archive")
    with cluster.client() as client:
        owners = [sum(client.get(key) is not None for key in trade) for trade in TRADES]
verdict(set(owners) == {1}, f"of {len(TRADES)} swords, {owners.count(2)} are doubled, {owners.count(0)} gone")
