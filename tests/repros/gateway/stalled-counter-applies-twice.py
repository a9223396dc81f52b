#!/usr/bin/env python3
"""More than 32 equal writes of an ioredis game that stalls past its timeout are each applied once.

ioredis sends them again in one go, but with one write() each. In the control it makes only 32.
"""
import os
import subprocess

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const [port, key, count] = process.argv.slice(1);
const redis = new (require('ioredis'))({host: '127.0.0.1', port: +port, socketTimeout: 300}), calls = [];
redis.on('error', () => {});
redis.ping().then(() => setImmediate(async () => {
  while (calls.length < count) calls.push(redis.incr(key).catch(() => {}));
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 450);
  await Promise.all(calls), process.exit(0);
}));
"""
COUNT = 32 if CONTROL else 100
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, excess = Resp(port := cluster.gateway(threads=2)), []
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    for game in range(40):
        words = ["node", "-e", GAME, *map(str, (port, game, COUNT))]
        subprocess.run(words, env=dict(cluster.env, NODE_PATH=str(modules)), check=True)
        excess.append(int(other("GET", game)) - COUNT)
verdict(
    not any(excess),
    f"{COUNT} INCRs overshot in {sum(map(bool, excess))} of 40 games, by {[n for n in excess if n]}",
)
