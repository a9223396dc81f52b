#!/usr/bin/env python3
"""A hitch of a second does not make `accept-loss --yes` give up a standby that status shows as UNHEARD.

A lost SYN costs 1 s. Here the standby's packets to the operator are dropped for the command's first 1.3 s.
In the control none is.
"""

import subprocess
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(apart=True, shards=1) as cluster:
    cluster.run("put", "gold", 40).check_returncode()
    time.sleep(3)
    shard = cluster.status()["shards"][0]
    home, standby = cluster.node_at(shard["home"]), cluster.node_at(shard["standbys"][0])
    cluster.cut(cluster.keepers, [standby])
    cluster.kill(home)
    time.sleep(5)
    cluster.boot(home)
    time.sleep(3)
    print(cluster.run("status").stdout.decode())
    command = cluster.command("accept-loss", yes=True)
    rule = f"pref 9 to {cluster.ips[standby][:-1]}1 blackhole"
    CONTROL or ip("rule add " + rule, inside=cluster.inside[standby])
    accept = cluster.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(1.3)
    CONTROL or ip("rule del " + rule, inside=cluster.inside[standby])
    print(accept.communicate()[0])
    cluster.heal()
    time.sleep(3)
    got = cluster.run("get", "gold")
verdict(
    got.stdout == b"40",
    f"accept-loss exits {accept.returncode}; then a get exits {got.returncode} with {got.stdout!r}",
)
