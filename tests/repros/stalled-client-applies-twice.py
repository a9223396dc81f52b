#!/usr/bin/env python3
"""A write is applied once although its client's own event loop stalls for longer than its socket timeout.

The gateway answers at once. When ioredis runs again, its timer fires before it reads the reply, so it closes
and sends the write again. In the control the stall is shorter than the timeout.
"""

import os

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const Redis = require('ioredis');
const [port, stall] = process.argv.slice(1);
const redis = new Redis({port: +port, socketTimeout: 300});
redis.on('error', () => {});
redis.ping().then(() => setImmediate(() => {
  redis.incrby('gold', 100).catch(() => {}).then(() => process.exit(0));
  for (const end = Date.now() + +stall; Date.now() < end;);
}));
"""

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    env = dict(cluster.env, NODE_PATH=str(modules))
    assert cluster.spawn("node", "-e", GAME, port, 50 if CONTROL else 500, env=env).wait(20) == 0
    gold = int(Resp(port)("GET", "gold"))
verdict(gold == 100, f"one INCRBY 100 left {gold}")
