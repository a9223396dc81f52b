#!/usr/bin/env python3
"""Equal writes of an ioredis game that has several connections, and stalls past its timeout, apply once each.

Each of four connections has 100 INCRs of one counter unread. The first to reconnect must leave the others the
writes by which they are recognised. In the control each has a counter of its own.
"""
import os
import subprocess

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const [port, key, count, shared] = process.argv.slice(1), Redis = require('ioredis'), calls = [];
const pool = [0, 1, 2, 3].map(() => new Redis({host: '127.0.0.1', port: +port, socketTimeout: 300}));
pool.forEach(redis => redis.on('error', () => {}));
Promise.all(pool.map(redis => redis.ping())).then(() => setImmediate(async () => {
  pool.forEach((redis, at) => {
    for (let n = 0; n < count; ++n) calls.push(redis.incr(key + ':' + (+shared ? 0 : at)).catch(() => {}));
  });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 700);
  await Promise.all(calls), process.exit(0);
}));
"""
COUNT = 100
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, excess = Resp(port := cluster.gateway(threads=2)), []
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    for game in range(20):
        words = ["node", "-e", GAME, *map(str, (port, game, COUNT, int(not CONTROL)))]
        subprocess.run(words, env=dict(cluster.env, NODE_PATH=str(modules)), check=True)
        excess.append(sum(int(other("GET", f"{game}:{n}") or 0) for n in range(4)) - 4 * COUNT)
verdict(max(excess) <= 0, f"{4 * COUNT} INCRs overshot in {sum(n > 0 for n in excess)} of 20 games: {excess}")
