#!/usr/bin/env python3
"""Two servers that were given up with accept-loss and then removed serve no client when they come back."""

import os
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
keys = [f"gold:{n}" for n in range(150)]
with ByHand(servers=7, memory="1GiB", homes=1) as cluster:

    def must(*words, **flags):
        return (done := cluster.run(*words, **flags)).returncode and sys.exit(
            f"{words[0]}: {done.stderr[-200:]}"
        )

    store = Resp(cluster.gateway(threads=1))
    store.all(("SET", key, 100) for key in keys)
    must("backup", cluster.dir / "file")
    shard = cluster.status()["shards"][0]
    gone = [shard["home"], *shard["standbys"]]
    for address in gone:
        os.kill(cluster.pids[cluster.node_at(address)], signal.SIGSTOP)
    time.sleep(3)

    # The runbook's steps, for servers that are thought dead.
    must("accept-loss", yes=True, timeout_s=20)
    must("restore", cluster.dir / "file", keep_existing=True, without_archive=True)
    until(lambda: cluster.run("remove-server", *gone).returncode == 0, 15, "remove-server")
    until(lambda: set(store.all(("SET", key, 40) for key in keys)) == {"OK"}, 10, "puts work")
    time.sleep(1)
    for address in gone:
        os.kill(cluster.pids[cluster.node_at(address)], signal.SIGKILL if CONTROL else signal.SIGCONT)
    time.sleep(2)

    # Each command is a new client, whose file still lists all seven servers. Exit codes 2 and 3 are refusals.
    gets = [cluster.run("get", key, timeout_ms=300) for key in keys]
    stale = sum(got.returncode == 1 or (got.returncode == 0 and got.stdout != b"40") for got in gets)
    stored = [
        n
        for n in range(len(keys))
        if cluster.run("put", f"item:{n}", "sword", timeout_ms=300).returncode == 0
    ]
    lost = store.all(("GET", f"item:{n}") for n in stored).count(None)
    print(sum(got.returncode > 1 for got in gets), "gets were refused")
verdict(
    not stale and not lost and stored,
    (
        f"{stale} of {len(keys)} gets gave an old value, and {lost} of {len(stored)} acknowledged puts are"
        " not in the cluster"
    ),
)
