#!/usr/bin/env python3
"""A transaction takes effect at one instant, so keys that it puts with the same life expire together.

docs/transactions.md. No server fails. A game with a tick of 20 ms commits an offer and its escrow, each with
a life of 300 ms. Another client takes snapshots of the two, which must show both or neither. So no step may
count its life from the moment of its own write. The control names one time of expiry for both.
"""

import os
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
PAIRS = 20

with Cluster(memory="256MiB", shards=2) as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    game, reader = tessera.PolledClient(), tessera.Client()
    halves, widest = 0, 0.0
    for n in range(PAIRS):
        keys = [f"offer:{n}", f"escrow:{n}"]
        life = {"expires_at": reader.time() + 0.5} if CONTROL else {"ttl": 0.3}
        pending = game.commit([tessera.Step.put(key, "sword", **life) for key in keys])
        while not game.poll():
            time.sleep(0.02)
        assert pending.result()
        game.flush()
        was_half = False
        while any(items := reader.snapshot(keys)):
            was_half |= not all(items)
            widest = max(widest, abs(items[0].expires_at - items[1].expires_at) if all(items) else 0)
        halves += was_half
verdict(
    not halves, f"a snapshot showed half of {halves} of {PAIRS} pairs, whose ends were {widest:.3f} s apart"
)
