#!/usr/bin/env python3
"""A client that follows the manual after UNKNOWN applies its command once, also if its gateway is restarted.

docs/gateway.md says to read the keys through the same gateway, which holds the read back until the write can
no longer apply. The standby stalls during a DECRBY, and the gateway is then stopped with SIGTERM and started
again on its port. The game reads that the gold is still there. The home then crashes, and the game pays
again. In the control the gateway is not restarted.
"""

import signal
import sys

from lib.byhand import ByHand
from lib.gateway import pause
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

PORT = 7001

isolate()


def start():
    gateway = cluster.start("gateway", port=PORT, threads=1, timeout_ms=150)
    return gateway, until(lambda: Resp(PORT), 10, "the gateway listens")


def answered(*command):
    for _ in range(60):
        if not isinstance(answer := game(*command), Refused):
            return answer
    sys.exit(f"{command[0]} keeps failing: {answer}")


with ByHand(shards=1, silence_ms=3000) as cluster:
    (gateway, game), unknown, late, twice = start(), 0, 0, 0
    for key in (f"gold:{n}" for n in range(4)):
        standby = cluster.node_at(cluster.status()["shards"][0]["standbys"][0])
        answered("SET", key, 200)
        pause(cluster.pids[standby])
        first = game("DECRBY", key, 60)
        if not CONTROL:
            gateway.terminate(), gateway.wait()
        cluster.processes[standby].send_signal(signal.SIGCONT)
        if not CONTROL:
            gateway, game = start()
        if not str(first).startswith("UNKNOWN"):
            continue
        unknown += 1
        seen = answered("GET", key)
        cluster.kill(home := cluster.node_at(cluster.home())), cluster.boot(home), cluster.wait_whole(40)
        if seen == b"200":
            late += answered("GET", key) != seen
            answered("DECRBY", key, 60)
        twice += answered("GET", key) == b"80"
if not unknown:
    sys.exit("no command got UNKNOWN")
verdict(
    not twice,
    f"of {unknown} payments that got UNKNOWN, {late} landed after the read, and {twice} were made twice",
)
