#!/usr/bin/env python3
"""An ioredis subscriber hears its channel again once servers that were only paused have returned.

This is refused-resubscribe-leaves-a-client-deaf with ioredis at its defaults in the place of redis-py. The
home and its standby are paused for 15 s, and nothing is published meanwhile. Afterwards 20 messages are.
ioredis subscribes again once, gets LOST, and has forgotten its channel on the next connection. In the control
only the home is paused.
"""

import os
import signal
import subprocess
import time

from lib.gateway import pause
from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const redis = new (require('ioredis'))({port: +process.argv[1]}), errors = [];
let heard = 0;
redis.on('error', error => errors.push(error.message.slice(0, 20))).on('message', () => ++heard);
redis.subscribe('lobby').then(() => console.log('subscribed'));
process.stdin.on('data', () => console.log(heard, redis.status, JSON.stringify(errors)));
"""

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    subscriber = cluster.spawn("node", "-e", GAME, port, env=dict(cluster.env, NODE_PATH=modules), **pipes)
    assert subscriber.stdout.readline() == "subscribed\n"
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
        time.sleep(0.1)
    time.sleep(2)
    print("report", file=subscriber.stdin, flush=True)
    heard, state, errors = subscriber.stdout.readline().strip().split(" ", 2)
verdict(heard == "20", f"it heard {heard} of 20 later messages; it is {state}; its log has {errors}")
