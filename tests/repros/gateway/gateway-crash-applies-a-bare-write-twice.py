#!/usr/bin/env python3
# Marks: open
"""An INCRBY that a Redis client with default settings makes once is applied once, also if its gateway
crashes.

Items: A10, L36, C7, P14 and P86. ioredis credits 100 to one key after another. The gateway is killed and
started again, twenty times. The control wraps each write in ONCE.
"""

import os
import subprocess
import time

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
GAME = """
const Redis = require('ioredis'), [port, once] = process.argv.slice(1), redis = new Redis(+port);
let open = true, next = 0;
redis.on('error', () => {}), process.stdin.on('end', () => open = false).resume();
Promise.all([...Array(8)].map(async () => {
  for (; open; )
    await redis.call(...(once === 'True' ? ['ONCE', 'id'] : []), 'INCRBY', 'gold:' + next++, 100)
      .catch(() => {});
})).then(() => (console.log(next), process.exit(0)));
"""
with Cluster(memory="256MiB") as cluster:
    port, gateway = cluster.gateway(), cluster.children[-1]
    env = dict(
        cluster.env,
        NODE_PATH=os.environ.get("NODE_PATH") or str(BIN.parent / "tests/gateway/clients/node_modules"),
    )
    game = cluster.spawn(
        "node", "-e", GAME, port, CONTROL, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    until(lambda: Resp(port)("GET", "gold:0"), 20, "the game plays")
    for _ in range(20):
        time.sleep(0.7), gateway.kill(), gateway.wait()
        gateway = cluster.start("gateway", port=port)
        until(lambda: Resp(port)("PING"), 10, "the gateway answers")
    time.sleep(1)
    gold = Resp(port).all(("GET", f"gold:{n}") for n in range(int(game.communicate(timeout=30)[0])))
verdict(b"200" not in gold, f"{gold.count(b'200')} of {len(gold)} credits were applied twice")
