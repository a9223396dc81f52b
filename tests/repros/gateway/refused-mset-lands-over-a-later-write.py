#!/usr/bin/env python3
"""An MSET that has got UNKNOWN is not applied after later commands on its keys have been answered.

docs/gateway.md#errors-and-retries says of UNKNOWN: "read the keys through the same gateway. It holds back all
commands on them until the write can no longer be applied". One server stalls for 350 ms while a game saves a
player with MSET. redis-py times out, sends it again, and gets the guard's UNKNOWN. The game reads the
inventory, finds it unchanged, and then stores a purchase in it, which is acknowledged. The first MSET lands
afterwards and removes the purchase. In the control the game waits a second after UNKNOWN.
"""

import os
import signal
import sys
import threading
import time

import redis

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()

with Cluster(memory="256MiB", shards=4) as cluster:
    port = cluster.gateway()
    game = redis.from_url(f"redis://127.0.0.1:{port}", socket_timeout=0.2, retry_on_timeout=True)
    patient, unknown, lost = redis.Redis("127.0.0.1", port), 0, 0
    for player in range(4):
        shards = cluster.status()["shards"]
        healthy, stalled = next(
            (a, b)
            for a, one in enumerate(shards)
            for b, other in enumerate(shards)
            if other["home"] not in (one["home"], *one["standbys"])
        )
        inventory, position = f"inventory:{player}{{@{healthy}}}", f"position:{player}{{@{stalled}}}"
        patient.mset({inventory: "", position: "town"})
        server = cluster.pids[cluster.node_at(shards[stalled]["home"])]
        pause(server)
        (resume := threading.Timer(0.35, os.kill, (server, signal.SIGCONT))).start()
        save = game.pipeline(transaction=False).incr(f"saves:{player}{{@{healthy}}}")
        reply = save.mset({inventory: "apple", position: "shop"}).execute(raise_on_error=False)[1]
        if bought := str(reply).startswith("UNKNOWN"):
            unknown += 1
            time.sleep(1 if CONTROL else 0)
            patient.get(inventory)
            patient.set(inventory, "apple,sword")
        resume.join()
        cluster.wait_whole()
        lost += bought and patient.get(inventory) != b"apple,sword"
if not unknown:
    sys.exit("no MSET got UNKNOWN")
verdict(not lost, f"of {unknown} swords that were stored after an MSET had got UNKNOWN, {lost} were gone")
