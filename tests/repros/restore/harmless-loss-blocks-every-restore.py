#!/usr/bin/env python3
# Marks: test
"""A restore works in a cluster that once accepted a loss which cost some shard no key (docs/recovery.md).

Two servers die and take a segment of shard 1, whose matches have all ended. The operator accepts that, and
the cluster is whole again. Later two servers die and take archived keys of shard 0. In the control the first
deaths do not happen. With --put-back the second deaths do not happen, and the operator only puts one key
back.
"""

import sys
import time

from lib.archived import Archived, beside
from lib.harness import CONTROL, Resp, isolate, until, verdict

PUT_BACK = "--put-back" in sys.argv

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    store, backup = Resp(cluster.gateway(unordered=True)), cluster.dir / "monday.backup"
    items, matches = (
        [f"{name}:{n}{{@{shard}}}" for n in range(2000)] for shard, name in enumerate(("inventory", "match"))
    )
    if not CONTROL:
        store.all(("SET", key, "x" * 1000) for key in matches)
        time.sleep(1.5)
        until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
        store.all(("DEL", key) for key in matches)
        for node in (nodes := [cluster.node_at(address) for address in cluster.by_duty()[:2]]):
            cluster.processes[node].kill()
        cluster.kill(*nodes)
        for node in nodes:
            cluster.boot(node)
        until(
            lambda: b"shard 1: keys in" in cluster.run("accept-loss").stdout, 20, "shard 1 has lost a segment"
        )
        cluster.must("accept-loss", "--yes")
        cluster.must("wait")

    cluster.must("backup", backup)
    store.all(("SET", key, "x" * 1000) for key in items)
    until(lambda: cluster.run("sync", items[0]).returncode == 0, 20, "the keys are synced")
    time.sleep(1.5)
    if not PUT_BACK:
        cluster.lose_blocks()
    words = ["--key", "profile:ann", "--overwrite"] if PUT_BACK else beside()
    tries = []
    while len(tries) < 2 and not any(done.returncode == 0 for done in tries):
        tries.append(cluster.run("restore", backup, *words))
    lost = sum(reply != b"x" * 1000 for reply in Resp(cluster.gateway()).all(("GET", key) for key in items))
verdict(
    tries[-1].returncode == 0 and not lost,
    f"the restores exited with {[done.returncode for done in tries]}, and {lost} of {len(items)} synced"
    " keys are"
    f" still lost: {(tries[-1].stdout + tries[-1].stderr).decode().splitlines()[-1]}",
)
