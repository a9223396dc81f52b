#!/usr/bin/env python3
"""An accept-loss that has failed leaves nothing behind that lets a later one give up live servers.

The first command runs with --switched-off while its machine reaches no server, which the control leaves out.
Then the network splits, and the second runs without that flag on the side of the minority.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(servers=5, code="2+1", shards=1, clients=3, apart=True) as cluster:
    east, west = (
        cluster.connect(client, threads=1, unordered=True, timeout_ms=4000) for client in cluster.clients[:2]
    )

    def accept_loss(machine, **flags):
        words = cluster.command("accept-loss", yes=True, no_backup=True, **flags)
        done = subprocess.run(
            [*cluster.inside[machine], *words], env=cluster.env, capture_output=True, text=True
        )
        print(done.stdout, done.stderr)

    shard = cluster.status()["shards"][0]
    most = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    most.append(next(server for server in cluster.servers if server not in most))
    few = [server for server in cluster.servers if server not in most]
    cluster.cut(["client-2"], cluster.servers)
    if not CONTROL:
        accept_loss("client-2", switched_off=True, timeout_s=1)
    time.sleep(1)
    cluster.cut(most, cluster.keepers + ["client-1"]), cluster.cut(few, ["client-0"])
    time.sleep(3)
    accept_loss("client-1", timeout_s=15)
    by_east, by_west = east("SET", "sword", "east", "NX"), west("SET", "sword", "west", "NX")
verdict(not by_east == by_west == "OK", f"the create got {by_east} in the east, and {by_west} in the west")
