#!/usr/bin/env python3
# Marks: test
"""A gateway goes on with gets while no keeper runs (docs/promises.md), also of a key whose write has failed.

The keepers are paused, so writes wait. A client gives up on a SET after half a second, and the gateway holds
back all commands on its key in case that SET is still applied. It ends as not applied at the gateway's
timeout. But the key is released only by another write, so its GETs fail for as long as there is no keeper. In
the control the client waits for its UNAVAILABLE.
"""

import contextlib
import os
import signal
import sys
import time

import redis

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()


def keep_reading(seconds):
    for _ in range(4 * seconds):
        reader("GET", "motd"), time.sleep(0.25)


with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway(threads=1)
    reader, game = Resp(port), redis.Redis("127.0.0.1", port, socket_timeout=5 if CONTROL else 0.5)
    game.set("inventory:ann", "sword")
    pause(*(keepers := [pid for node, pid in cluster.pids.items() if node.startswith("keeper")]))
    keep_reading(5)
    with contextlib.suppress(redis.RedisError):
        game.set("inventory:ann", "sword,shield")
        sys.exit("the SET did not fail")
    keep_reading(3)
    replies = [reader("GET", "inventory:ann") for _ in range(3)]
    for pid in keepers:
        os.kill(pid, signal.SIGCONT)
verdict(replies == [b"sword"] * 3, f"{replies.count(b'sword')} of 3 GETs worked; the last got {replies[-1]}")
