#!/usr/bin/env python3
"""A synced hash comes back after a power cut, also if etcd is a copy from before `tessera upgrade`.

The restore then stops at the hash, and goes on after another upgrade.
"""

import time

from lib import harness
from lib.archived import Archived, beside
from lib.earlier import programs_of
from lib.harness import Resp, isolate, until, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN

isolate()
harness.BIN = OLD
with Archived(shards=2) as cluster:
    roll(cluster, NEW, *cluster.keepers)
    cluster.archive("inventory:")
    put_back = cluster.copy_disk("etcd-0")
    time.sleep(5)
    cluster.must("upgrade", "--force")
    Resp(cluster.gateway(threads=1)).all([("HSET", "inventory:ann", "sword", 1), ("WAITAOF", 1, 0, 10000)])
    cluster.must("put", "inventory:bob", "shield", "--sync")
    cluster.children[-1].kill()
    cluster.cut_power(put_back)
    log = cluster.dir / "archivers.log"
    until(lambda: "needs format 5" in log.read_text(), 120, "the cold start stops at the hash")
    if (upgraded := cluster.run("upgrade", timeout_s=60)).returncode:
        verdict(False, f"the upgrade is refused: {upgraded.stderr!r}")
    # An archiver may have completed the cold start by now.
    print(cluster.run("restore", "--finish", "--without-backup", *beside()).stderr.decode())
    until(lambda: cluster.run("get", "inventory:bob").returncode == 0, 60, "the keys are back")
    sword = Resp(cluster.gateway(threads=1))("HGET", "inventory:ann", "sword")
verdict(sword == b"1", f"the synced sword is {sword!r}")
