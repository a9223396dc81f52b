#!/usr/bin/env python3
"""A transaction takes effect at one instant, and a key that it puts lives for its whole life from then on.

A game buys a boost that lasts 400 ms, pays, and writes a receipt in one commit. The receipt's home stalls and
fails over. Another client still reads the old gold after 500 ms, so the commit takes effect later than that.
But the life counts from the start of the attempt. The gold is paid, and the boost never exists. In the
control no server stalls.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
LIFE, Step = 0.4, tessera.Step

with Cluster(memory="128MiB", servers=12, groups=2, shards=2) as cluster, ThreadPoolExecutor(1) as pool:
    game, reader = (tessera.Client(cluster.env["TESSERA_CONFIG"]) for _ in range(2))
    missing = 0
    for player in range(3):
        boost, gold, receipt = f"boost:{player}{{@1}}", f"gold:{player}{{@1}}", f"receipt:{player}{{@0}}"
        game.put(gold, "100"), game.put(receipt, "", ttl=600)
        home = cluster.pids[cluster.node_at(cluster.home())]
        if not CONTROL:
            pause(home)
        unpaid_at = time.monotonic()
        steps = [Step.put(boost, "1", ttl=LIFE), Step.increment(gold, -60), Step.put(receipt, "boost")]
        purchase = pool.submit(game.commit, steps)
        while not purchase.done():
            asked_at = time.monotonic()
            if reader.get(gold) == b"100":
                unpaid_at = asked_at
            time.sleep(0.01)
        is_gone = bool(purchase.result()) and reader.get(boost) is None
        missing += is_gone and time.monotonic() - unpaid_at < LIFE / 2
        os.kill(home, signal.SIGCONT)
        cluster.wait_whole()
verdict(not missing, f"{missing} of 3 boosts were gone within half their life of a read of the unpaid gold")
