#!/usr/bin/env python3
"""An etcd that is restored from its files during a partition lets no key be created twice, also if one of its
three members has kept running.

2+2 on four servers. The east has the home, one more server, the voter, a keeper and two members of etcd, and
goes on. The west has the rest. There one of the two missing members is started from a copy of its folder,
which gives the west's etcd a majority. In the control the west's own member is restarted first.
"""

import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(
    servers=4, voters=1, code="2+2", shards=1, etcds=3, clients=3, memory="1GiB", apart=True
) as cluster:
    east, west = (
        cluster.connect(client, threads=1, unordered=True, timeout_ms=4000) for client in cluster.clients[:2]
    )
    until(lambda: cluster.status()["whole"], 20, "whole")
    far = [cluster.node_at(address) for address in cluster.status()["shards"][0]["standbys"]]
    near = [server for server in cluster.servers + cluster.voters if server not in far]
    os.kill(cluster.pids["etcd-1"], signal.SIGSTOP)
    shutil.copytree(cluster.dir / "etcd-1", cluster.dir / "old")
    os.kill(cluster.pids["etcd-1"], signal.SIGCONT)
    time.sleep(2)

    cluster.cut(
        near + ["keeper-0", "client-0", "etcd-0", "etcd-1"],
        far + ["keeper-1", "client-1", "etcd-2", "client-2"],
    )
    until(lambda: east("SET", "probe", 1) == "OK", 40, "the east goes on")
    by_east = east("SET", "sword", "east", "NX")

    # Its address passes to a machine in the west.
    cluster.kill("etcd-1")
    shutil.rmtree(cluster.dir / "etcd-1")
    (cluster.dir / "old").rename(cluster.dir / "etcd-1")
    cluster.cut(["etcd-1"], near + ["keeper-0", "client-0", "etcd-0"])
    cluster.heal(["etcd-1"], far + ["keeper-1", "client-1", "etcd-2"])
    if CONTROL:
        cluster.kill("etcd-2"), cluster.boot("etcd-2")
    cluster.boot("etcd-1")
    start = time.monotonic()
    while time.monotonic() - start < 30 and west("SET", "probe", 2) != "OK":
        time.sleep(0.2)
    by_west = west("SET", "sword", "west", "NX")
    print("the east reads", east("GET", "sword"), "and the west", west("GET", "sword"))
    print(*(cluster.dir / "keeper-1.log").read_text().splitlines()[-3:], sep="\n")
verdict(not by_east == by_west == "OK", f"the create got {by_east} in the east, and {by_west} in the west")
