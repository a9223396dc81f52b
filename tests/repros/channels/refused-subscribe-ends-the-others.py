#!/usr/bin/env python3
"""A SUBSCRIBE that a full cluster refuses does not leave a stock library deaf on the channels that it had.

An ioredis subscriber has `lobby`. The cluster fills, and its SUBSCRIBE of a match gets OOM, which it catches.
Three seconds later the filler is deleted, and then 20 messages go to `lobby`. It must hear them, as in 0.5.0.
In the control it subscribes to nothing while the cluster is full.
"""

import os
import subprocess
import time

from lib.harness import BIN, CONTROL, Cluster, Refused, Resp, isolate, until, verdict

GAME = """
const redis = new (require('ioredis'))({port: +process.argv[1]}), errors = [];
let heard = 0;
redis.on('error', error => errors.push(error.message.slice(0, 20))).on('message', () => ++heard);
redis.subscribe('lobby').then(() => console.log('subscribed'));
require('readline').createInterface({input: process.stdin}).on('line', line => {
  if (line != 'report') redis.subscribe(line).then(() => 'OK', error => error.message).then(console.log);
  else console.log(heard, redis.status, JSON.stringify(errors));
});
"""


def ask(line):
    print(line, file=subscriber.stdin, flush=True)
    return subscriber.stdout.readline().strip()


isolate()
with Cluster(memory="64MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=10_000)
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    subscriber = cluster.spawn("node", "-e", GAME, port, env=dict(cluster.env, NODE_PATH=modules), **pipes)
    assert subscriber.stdout.readline() == "subscribed\n"
    game, refusals = Resp(port), 0
    for number in range(5000):
        reply = game("SET", f"filler:{number}", os.urandom(200_000))
        refusals = refusals + 1 if isinstance(reply, Refused) and reply.startswith("OOM") else 0
        if refusals == 20:
            break
        time.sleep(0.2 if refusals else 0)
    assert CONTROL or any(ask(f"match:{match}").startswith("OOM") for match in range(20))
    time.sleep(3)
    game.all(("DEL", f"filler:{each}") for each in range(number))
    until(lambda: all(game("SET", f"room:{each}", "x" * 1000) == "OK" for each in range(50)), 60, "room")
    time.sleep(10)
    for number in range(20):
        assert isinstance(game("PUBLISH", "lobby", number), int)
        time.sleep(0.1)
    time.sleep(2)
    heard, state, errors = ask("report").split(" ", 2)
verdict(heard == "20", f"it heard {heard} of 20 later messages; it is {state}; its log has {errors}")
