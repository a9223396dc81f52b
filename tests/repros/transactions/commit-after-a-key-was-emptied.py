#!/usr/bin/env python3
"""A transaction does not commit after one of its keys has been given up (docs/transactions.md).

Twelve games each begin a trade, and stand still after another number of polls. The home and the standby of
the trades' second keys restart empty, and the operator gives those keys up. The games then go on. A trade
that had not been applied must be applied to both of its keys or to neither. In the control no game stands
still.
"""

import os
import signal
import subprocess
import sys
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()


def one_round(call, *arguments):
    """A single poll can finish a trade, if the servers answer while it runs."""
    servers = [pid for node, pid in cluster.pids.items() if node.startswith("memd")]
    pause(*servers)
    call(*arguments)
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    time.sleep(0.01)


with Cluster(memory="256MiB", groups=2, servers=10, code="2+1", shards=2, silence_ms=3000) as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    trades = []
    for polls in range(1, 13):
        game, keys = tessera.PolledClient(timeout=300), [f"gold:{polls}{{@0}}", f"sword:{polls}{{@1}}"]
        game.multi_put({key: "old" for key in keys}), game.flush(), game.poll()
        one_round(game.commit, [tessera.Step.put(key, "new") for key in keys])
        for _ in range(30 if CONTROL else polls):
            one_round(game.poll)
        trades.append((game, keys))
    shard = cluster.status()["shards"][1]
    nodes = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    for node in nodes:
        cluster.signal(node)
    time.sleep(0.3)
    for node in nodes:
        subprocess.run(cluster.command("start", node, dir=cluster.dir), stdout=subprocess.DEVNULL, check=True)
    until(
        lambda: cluster.run("accept-loss", "--yes", "--no-backup", "--without-archive").returncode == 0,
        60,
        "accept-loss",
    )
    reader, open_trades, torn = tessera.Client(), 0, 0
    for game, (gold, sword) in trades:
        was_open = reader.get(sword) is None and reader.get(gold) == b"old"
        game.flush()
        open_trades += was_open
        torn += was_open and reader.get(gold) == b"new" and reader.get(sword) != b"new"
if not open_trades and not CONTROL:
    sys.exit("no trade was open")
verdict(not torn, f"{torn} of {open_trades} open trades were applied without their second key")
