#!/usr/bin/env python3
# Marks: test
"""A save that a client has sent again does not undo what it stores next, even if its close goes unseen.

The home stalls until it fails over. Each game gives up on an MSET several times, and then stores a purchase
in one of its keys. It leaves the old connections open, which stands for a close that is late, or that the
gateway's thread has yet to read. In the control it closes them.
"""

import select
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()


def keeps_the_sword(player):
    sendings, inventory = [], f"inventory:{player}"
    while not sendings or not select.select([sendings[-1].socket], [], [], 0.2)[0]:
        if sendings and CONTROL:
            sendings[-1].socket.close()
        sendings.append(Resp(port))
        sendings[-1].socket.sendall(encode("MSET", inventory, "apple", f"position:{player}", "shop"))
    game = sendings[-1]
    if game.read() != "OK" or game("SET", inventory, "apple,sword") != "OK":
        return True
    time.sleep(1)
    return game("GET", inventory) == b"apple,sword"


with Cluster(memory="256MiB", shards=1) as cluster, ThreadPoolExecutor(40) as pool:
    port = cluster.gateway(threads=8)
    pause(cluster.pids[cluster.node_at(cluster.home())])
    kept = list(pool.map(keeps_the_sword, range(40)))
verdict(all(kept), f"{kept.count(False)} of {len(kept)} swords were gone")
