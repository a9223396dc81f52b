#!/usr/bin/env python3
"""A stock library's subscriber hears its channel again once servers that were only paused have returned.

redis-py listens in its own thread and logs its errors. The home and its standby are paused for 15 s, and
nothing is published meanwhile. Afterwards 20 messages are. In the control only the home is paused.
"""

import os
import signal
import time

import redis
from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port, heard, errors = cluster.gateway(), [], []
    subscriber = redis.Redis(port=port).pubsub()
    subscriber.subscribe(lobby=heard.append)
    log = lambda error, *_: (errors.append(str(error)[:60]), time.sleep(0.1))  # noqa: E731
    thread = subscriber.run_in_thread(sleep_time=0.1, daemon=True, exception_handler=log)
    time.sleep(2)
    shard = cluster.status()["shards"][0]
    paused = [
        cluster.pids[cluster.node_at(each)] for each in [shard["home"], *shard["standbys"] * (not CONTROL)]
    ]
    pause(*paused), time.sleep(15)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    cluster.wait_whole(40), time.sleep(5)
    game = Resp(port)
    for number in range(20):
        assert isinstance(game("PUBLISH", "lobby", number), int)
        time.sleep(0.5)
    is_connected = subscriber.connection._sock is not None
    figure = (
        f"it heard {len(heard)} of 20 later messages; it is connected: {is_connected}; its log has {errors}"
    )
    thread.stop(), thread.join()
verdict(len(heard) == 20, figure)
