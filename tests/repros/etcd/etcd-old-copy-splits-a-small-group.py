#!/usr/bin/env python3
"""An etcd that is restored from an old copy during a partition lets no key be created twice, also at 2+2 on
four servers.

The home and one other server go on with the keepers. New keepers then reach only the two standbys. In the
control etcd keeps its disk.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=4, voters=1, code="2+2", shards=1, clients=4, memory="1GiB", apart=True) as cluster:
    east, west = (
        cluster.connect(client, threads=1, unordered=True, timeout_ms=4000) for client in cluster.clients[:2]
    )
    keepers = cluster.keepers
    far = [cluster.node_at(address) for address in cluster.status()["shards"][0]["standbys"]]
    near = [server for server in cluster.servers + cluster.voters if server not in far]
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
    os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

    cluster.cut(far, keepers + ["client-0"]), cluster.cut(near, cluster.clients[1:])
    until(lambda: east("SET", "probe", 1) == "OK", 20, "the east goes on")
    by_east = east("SET", "sword", "east", "NX")

    cluster.kill("etcd-0", *keepers)
    for keeper, machine in zip(keepers, cluster.clients[2:]):
        cluster.move(keeper, machine)
    if not CONTROL:
        shutil.rmtree(cluster.dir / "etcd-0")
        (cluster.dir / "old").rename(cluster.dir / "etcd-0")
    for node in "etcd-0", *keepers:
        cluster.boot(node)
    time.sleep(10)
    by_west = west("SET", "sword", "west", "NX")
verdict(not by_east == by_west == "OK", f"the create got {by_east} in the east, and {by_west} in the west")
