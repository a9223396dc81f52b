#!/usr/bin/env python3
"""A pipeline applies each INCRBY once for a client that, like go-redis, sends all of it again when its
first reply is TRYAGAIN.

A failover is late, because the keepers are held up for 5 s. The pipeline first reads a key that waits
for it, and last adds to a key that does not. The default gateway gets 24 MB of writes between the two,
and one with --unordered gets none.

On 7f6d071, src/gateway/channel.cpp:28 refuses only commands that have not started, and only for a
moment.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
RETRIES = 3  # The default of go-redis.


def pipeline(port, commands):
    for _ in range(1 + RETRIES):
        replies = Resp(port).all(commands, depth=len(commands))
        if not (isinstance(replies[0], Refused) and replies[0].startswith("TRYAGAIN")):
            break
    return replies


with Cluster(servers=12, groups=2, memory="256MiB") as cluster:
    ports = {"default": cluster.gateway(threads=1), "--unordered": cluster.gateway(threads=1, unordered=True)}
    prober = cluster.gateway(threads=1, timeout_ms=300)
    keys = [f"gold:{n}" for n in range(100)]
    Resp(prober).all(("SET", key, 0) for key in keys)
    keepers = [pid for name, pid in cluster.pids.items() if name.startswith("keeper")]
    if not CONTROL:
        for pid in keepers:
            os.kill(pid, signal.SIGSTOP)
        cluster.signal(cluster.node_at(cluster.home()))
        wake = threading.Timer(5, lambda: [os.kill(pid, signal.SIGCONT) for pid in keepers])
        wake.daemon = True
        wake.start(), time.sleep(0.3)

    def probe(key):
        """Each has its own connection, because a key that waits fails those behind it."""
        store = Resp(prober)
        return store("GET", key) == b"0", store("SET", key, 0) == "OK"

    with ThreadPoolExecutor(len(keys)) as pool:
        answered = list(pool.map(probe, keys))
    keys = [key for _, key in sorted(zip(answered, keys))]

    # The keys that wait now come first.
    filler = {"default": [("SET", keys[-3], b"x" * 1200)] * 20_000, "--unordered": []}

    def play(n, mode):
        commands = [("GET", keys[0]), *filler[mode], ("INCRBY", keys[-1 - n], 100)]
        pipeline(ports[mode], commands)
        return int(Resp(ports[mode])("GET", keys[-1 - n]))

    with ThreadPoolExecutor() as pool:
        gold = dict(zip(ports, pool.map(play, range(2), ports)))
verdict(
    all(got <= 100 for got in gold.values()),
    "gold after one INCRBY of 100: "
    + ", ".join(f"{got} through the {mode} gateway" for mode, got in gold.items()),
)
