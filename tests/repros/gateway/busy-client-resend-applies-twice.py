#!/usr/bin/env python3
"""A write that ioredis sends again after its socket timeout is applied once, also if the application went on
sending reads while it waited.

The control sends no reads.
"""

import json
import os
import signal
import subprocess
import time

from lib.gateway import pause
from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const Redis = require('ioredis');
const [port, control, gold] = process.argv.slice(1);
const redis = new Redis({port: +port, socketTimeout: 500});  // Everything else is the default.
redis.on('error', () => {});
(async () => {
  await redis.ping();
  console.log('ready');
  await new Promise(go => process.stdin.once('data', go));
  // Other players' requests.
  if (control == 'False') setInterval(() => redis.get('seen:ann').catch(() => {}), 20);
  const reply = await redis.incrby(gold, 100).catch(error => error.message.slice(0, 7));
  console.log(JSON.stringify(reply));
  process.exit(0);
})();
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

    home = next(home for home in homes if not stalls("seen:ann", home))
    keys = (key for n in range(100) if stalls(key := f"gold:{n}", home))
    golds = []
    for _ in range(3):
        key = next(keys)
        env = dict(cluster.env, NODE_PATH=str(BIN.parent / "tests/gateway/clients/node_modules"))
        game = cluster.spawn(
            "node", "-e", GAME, port, CONTROL, key, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        game.stdout.readline()
        pause(home)  # One server stalls for 0.9 s.
        game.stdin.write(b"go\n"), game.stdin.flush()
        time.sleep(0.9)
        os.kill(home, signal.SIGCONT)
        reply = json.loads(game.stdout.readline())
        time.sleep(1)
        golds.append(int(check("GET", key) or 0))
        print("the one INCRBY 100 answered", reply, "and left", golds[-1])
verdict(max(golds) <= 100, f"one INCRBY 100 left {golds}")
