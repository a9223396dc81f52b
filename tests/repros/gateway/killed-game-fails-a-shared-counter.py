#!/usr/bin/env python3
"""When a game ends, only the writes that it had in flight can make other clients' equal writes fail.

An ioredis game has 300 players, who each increment a shared counter or save, again and again. It
gets every reply promptly, and is killed after 3 s. Another game increments that counter, one call at a time.

In the control the first game has another counter.
"""

import os
import subprocess
import time

from lib.harness import BIN, CONTROL, Cluster, Refused, Resp, isolate, verdict

GAME = """
const Redis = require('ioredis');
const redis = new Redis({port: +process.argv[1]});
redis.ping().then(() => {
  console.log('ready');
  for (let n = 0; n < 300; ++n) (async () => {
    for (;;) await (Math.random() < 0.5 ? redis.incr(process.argv[2]) : redis.set('player:' + n, Date.now()));
  })();
});
"""

MODULES = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"

isolate()
with Cluster(memory="256MiB", shards=2, silence_ms=3000) as cluster:
    other, failed = Resp(port := cluster.gateway()), []
    env = dict(cluster.env, NODE_PATH=str(MODULES))
    for key in "kills", "logins", "matches":
        game = cluster.spawn("node", "-e", GAME, port, key + "2" * CONTROL, env=env, stdout=subprocess.PIPE)
        game.stdout.readline(), time.sleep(3), game.kill(), game.wait()
        killed, errors, calls = time.monotonic(), [], 0
        while (since := time.monotonic() - killed) < 5.5:
            errors += [since] * isinstance(other("INCR", key), Refused)
            calls += 1
            time.sleep(0.002)
        failed.append(len(errors))
        print(f"{len(errors)} of {calls} failed, until {max(errors, default=0):.1f} s after the kill")
verdict(max(failed) <= 300, f"with at most 300 writes in flight, {failed} writes of another client failed")
