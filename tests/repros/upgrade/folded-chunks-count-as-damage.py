#!/usr/bin/env python3
"""`tessera_shard_repairs_total` stays at 0 while no byte is damaged, since an alert blames the memory.

The keepers of 0.4.0 fold a log, and are upgraded. Some games crash with an empty chunk, and then the home
does. The replay finds the fills of folded chunks behind those entries, and counts each chunk that it brings
back as a repair. In the control the first keepers are of this release too.
"""

import http.client
import os
import re

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate_with_package, until, verdict
from lib.upgrade import install, restart

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
tessera = isolate_with_package()


def crash_with_an_empty_chunk():
    try:
        client = tessera.Client()
        client.put("item:0", "again", if_absent=True)
    finally:
        os._exit(0)


def repairs_by(keeper):
    connection = http.client.HTTPConnection(cluster.ips[keeper], 7101)
    connection.request("GET", "/metrics")
    text = connection.getresponse().read().decode()
    return sum(map(float, re.findall(r"^tessera_shard_repairs_total\S* (\S+)", text, re.M)))


harness.BIN = NEW if CONTROL else OLD
with ByHand(servers=4, code="2+1", shards=1, memory="512MiB") as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    games = [tessera.Client() for _ in range(60)]
    for n, game in enumerate(games * 5):
        game.put(f"item:{n}", "sword")
    for game in games:
        game.close()
    until(lambda: b" 0 B to fold" not in cluster.run("status").stdout, 60, "the keeper sees the log")
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    install(cluster, NEW), restart(cluster, *cluster.keepers)
    cluster.wait_whole()
    cluster.run("put", "item:0", "sword").check_returncode()
    home = cluster.node_at(cluster.home())
    for pid in [os.fork() or crash_with_an_empty_chunk() for _ in range(60)]:
        os.waitpid(pid, 0)
    cluster.kill(home)
    cluster.wait_whole()
    repairs = sum(map(repairs_by, cluster.keepers))
verdict(repairs == 0, f"the keepers report {repairs:.0f} repairs, and nothing was damaged")
