#!/usr/bin/env python3
"""A pipeline that redis-py sends again after its timeout is applied once, also if another client sends a
write that equals its first one, such as an INCR of a shared counter.

In the control the rival increments another counter.
"""

import json
import os
import signal
import subprocess
import time

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

GAME = """
import json, sys, redis, redis.backoff, redis.retry
retry = redis.retry.Retry(redis.backoff.ConstantBackoff(0.1), 3)
pool = redis.ConnectionPool(port=int(sys.argv[1]), socket_timeout=0.5, retry=retry, retry_on_timeout=True)
client = redis.Redis(connection_pool=pool)
client.ping()
print("ready", flush=True), input()
pipeline = client.pipeline(transaction=False).incr("purchases").incrby(sys.argv[2], 100)
print(json.dumps([str(each)[:7] for each in pipeline.execute(raise_on_error=False)]))
"""

isolate()
with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2, silence_ms=3000) as cluster:
    check = Resp(port := cluster.gateway())
    homes = [cluster.pids[cluster.node_at(shard["home"])] for shard in cluster.status()["shards"]]

    def stalls(key, home):
        pause(home)
        failed = cluster.run("get", key, timeout_ms=200).returncode == 3
        os.kill(home, signal.SIGCONT)
        return failed

    home = next(home for home in homes if not stalls("purchases", home))
    keys = (key for n in range(100) if stalls(key := f"gold:{n}", home))
    counter = (
        "purchases" if not CONTROL else next(k for n in range(100) if not stalls(k := f"other:{n}", home))
    )

    def rival():
        connection = Resp(port)
        while not done:
            connection("INCRBY", counter, 1), time.sleep(0.02)

    done, golds = False, []
    thread = in_background(rival)
    for _ in range(3):
        key = next(keys)
        game = cluster.spawn(
            "/usr/bin/python3", "-c", GAME, port, key, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        game.stdout.readline()
        pause(home)  # One server stalls for 0.9 s.
        game.stdin.write(b"go\n"), game.stdin.flush()
        time.sleep(0.9)
        os.kill(home, signal.SIGCONT)
        reply = json.loads(game.stdout.readline())
        time.sleep(1)
        golds.append(int(check("GET", key) or 0))
        print("the pipeline answered", reply, "and left", golds[-1])
    done = True
    thread.join()
verdict(max(golds) <= 100, f"one INCRBY 100 left {golds}")
