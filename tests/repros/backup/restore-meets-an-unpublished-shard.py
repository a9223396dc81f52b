#!/usr/bin/env python3
"""A restore into a new cluster waits for a shard that no keeper has published yet.

One of three groups is down when the first keepers start, so its shard comes after the others. The restore
once divided by that shard's blank geometry, which one run in three shows. In the control all servers run.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, until, verdict
from lib.membership import must

tessera = isolate_with_package()
KEYS = [f"item:{n}" for n in range(100)]

with ByHand(servers=18, groups=3, shards=3) as cluster:
    backup, config = cluster.dir / "monday.backup", cluster.dir / "cluster.toml"
    with tessera.Client(config) as client:
        client.multi_put(dict.fromkeys(KEYS, "saved"))
    must(cluster, "backup", backup)
    cluster.kill(*cluster.keepers, *cluster.servers)
    config.write_text('etcd_prefix = "second/"\n' + config.read_text())
    for node in cluster.servers:
        cluster.boot(node)
    until(lambda: cluster.run("create", shards=3).returncode == 0, 20, "create")
    late = [] if CONTROL else cluster.servers[12:]
    cluster.kill(*late)
    for node in cluster.keepers:
        cluster.boot(node)
    restore = cluster.start("restore", backup)
    time.sleep(2)
    for node in late:
        cluster.boot(node)
    if code := restore.wait():
        verdict(False, f"the restore exited with {code}")
    with tessera.Client(config) as client:
        absent = client.multi_get(KEYS).count(None)
verdict(absent == 0, f"{absent} of {len(KEYS)} backed-up keys are absent")
