#!/usr/bin/env python3
"""Accepting the loss of a damaged log never brings an old value back.

The damage covers a record's header, so nothing says whose write it was. The control damages nothing.
"""

from lib.damage import undo_by_damage
from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()  # So that it may write to the servers' memory.

with Cluster(memory="256MiB", shards=1) as cluster:
    undo_by_damage(cluster, *((0, 0) if CONTROL else (234, -210)))
    if (got := cluster.run("get", "sword")).returncode > 1:
        until(lambda: cluster.status()["shards"][0]["log_lost"], 20, "status lists the log")
        cluster.run("accept-loss", yes=True).check_returncode()
        got = cluster.run("get", "sword")
    got.returncode == 1 or got.check_returncode()
    answer = got.stdout[:5].decode() or "absent"
verdict(answer == ("sharp" if CONTROL else "absent"), f"the sword is {answer}")
