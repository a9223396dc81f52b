#!/usr/bin/env python3
"""A key that is created with a life of 300 ms keeps other creators out for 300 ms, also across a failover.

Every write takes effect at one instant within its call (docs/promises.md). Twelve games claim one reward, by
creating a cooldown key if that is absent. The home stalls and fails over. Each life counts from before its
write waited for the shard, so it has passed when the key is written, and nothing is stored. The claims all
succeed, and no order of them leaves 300 ms between each two. In the control no server stalls.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()
GAMES, LIFE = 12, 0.3


def put(game, key):
    return bool(game.put(key, "1", if_absent=True, ttl=LIFE))


def commit(game, key):
    cooldown = tessera.Step.put(key, "1", if_absent=True, ttl=LIFE)
    return bool(game.commit([cooldown, tessera.Step.increment(f"gold:{id(game)}", 100)]))


def set_nx(_, key):
    return Resp(port)("SET", key, "1", "NX", "PX", int(1000 * LIFE)) == "OK"


with Cluster(memory="256MiB", shards=1) as cluster, ThreadPoolExecutor(GAMES) as pool:
    port, rounds = cluster.gateway(threads=8), []
    games = [tessera.Client(cluster.env["TESSERA_CONFIG"]) for _ in range(GAMES)]
    for claim in (put, commit, set_nx):
        home = cluster.pids[cluster.node_at(cluster.home())]
        for each in games:
            each.put("motd", "hello", ttl=60)
        if not CONTROL:
            pause(home)
        began = time.monotonic()
        winners = sum(pool.map(claim, games, [f"cooldown:{claim.__name__}"] * GAMES))
        rounds.append((claim.__name__, winners, time.monotonic() - began))
        os.kill(home, signal.SIGCONT)
        cluster.wait_whole()
verdict(
    all((winners - 1) * LIFE <= took + 0.02 for _, winners, took in rounds),
    "a cooldown of 0.3 s let through " + ", ".join(f"{n} by {name} in {s:.2f} s" for name, n, s in rounds),
)
