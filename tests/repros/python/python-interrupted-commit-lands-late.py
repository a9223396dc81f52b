#!/usr/bin/env python3
"""A transaction that a signal has interrupted is not applied after its client's next write of its keys.

docs/python.md calls such a write unknown, and docs/api.md says that one "is not applied after a later write
of the same client to that key has been". A server stalls for 300 ms in a save of two keys, and the game's
alarm interrupts it. The game then stores a purchase in the healthy key, which is acknowledged.
The library still takes the save for a live request, and carries it out during later calls, over the purchase.
The control limits the time with `timeout`.
"""

import os
import signal
import sys
import time

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()


def out_of_time(*_):
    raise TimeoutError


signal.signal(signal.SIGALRM, out_of_time)
with Cluster(memory="256MiB", shards=4) as cluster:
    game, lost = tessera.Client(cluster.env["TESSERA_CONFIG"]), 0
    for player in range(3):
        shards = cluster.status()["shards"]
        healthy, stalled = next(
            (a, b)
            for a, one in enumerate(shards)
            for b, other in enumerate(shards)
            if other["home"] not in (one["home"], *one["standbys"])
        )
        inventory, position = f"inventory:{player}{{@{healthy}}}", f"position:{player}{{@{stalled}}}"
        game.multi_put({inventory: "", position: "town"})
        pause(server := cluster.pids[cluster.node_at(shards[stalled]["home"])])
        try:
            signal.setitimer(signal.ITIMER_REAL, 0 if CONTROL else 0.2)
            save = [tessera.Step.put(position, "shop"), tessera.Step.put(inventory, "apple")]
            game.commit(save, timeout=0.2 if CONTROL else None)
            sys.exit("the save was not held up")
        except (TimeoutError, tessera.Error):
            game.put(inventory, "apple,sword")
        time.sleep(0.1)
        os.kill(server, signal.SIGCONT)
        for _ in range(100):
            game.get(position), time.sleep(0.005)
        lost += game.get(inventory) != b"apple,sword"
        cluster.wait_whole()
verdict(not lost, f"{lost} of 3 swords that were stored after an interrupted save were gone")
