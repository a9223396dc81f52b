#!/usr/bin/env python3
"""A client that reads its key after the guard's UNKNOWN for an EXEC sees what became of that transaction.

docs/gateway.md#errors-and-retries: the gateway "holds back all commands on them until the write can no longer
be applied". The standby stalls for 380 ms. A reward times out, so commands on the purse are held back. A
payment in MULTI then waits in the gateway, and redis-py times out, sends it again, and gets UNKNOWN. The game
reads the gold, and pays again only if nothing was taken. But the first EXEC had not reached the library, so
nothing settles it, and it is released together with the read. In the control the game first waits a second.
"""

import contextlib
import os
import signal
import sys
import threading
import time

import redis

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()

with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    game = redis.from_url(f"redis://127.0.0.1:{port}", socket_timeout=0.13, retry_on_timeout=True)
    patient, unknown, twice = redis.Redis("127.0.0.1", port), 0, 0
    for key in (f"gold:{n}" for n in range(5)):
        standby = cluster.pids[cluster.node_at(cluster.status()["shards"][0]["standbys"][0])]
        patient.set(key, 200)
        pause(standby)
        (resume := threading.Timer(0.38, os.kill, (standby, signal.SIGCONT))).start()
        with contextlib.suppress(redis.RedisError):
            game.incr(key)
        try:
            game.pipeline().decrby(key, 60).expire(key, 3600).execute()
        except redis.RedisError as error:
            if str(error).startswith("UNKNOWN"):
                unknown += 1
                time.sleep(1 if CONTROL else 0)
                if int(patient.get(key)) >= 200:
                    patient.decrby(key, 60)
        resume.join()
        cluster.wait_whole()
        twice += int(patient.get(key)) < 140
if not unknown:
    sys.exit("no EXEC got UNKNOWN")
verdict(not twice, f"of {unknown} players whose EXEC got UNKNOWN, {twice} read their old gold and paid twice")
