#!/usr/bin/env python3
"""A write is applied once although ioredis, on the gateway's machine, stalls past its timeout and makes a
burst of writes late in the stall.

The game makes one INCR, stalls for 400 ms, makes a burst of 20, and stalls for 40 ms more. In the control the
last stall lasts 150 ms.
"""
import os
import subprocess

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const [port, tag, burst, tail] = process.argv.slice(1);
const redis = new (require('ioredis'))({host: '127.0.0.1', port: +port, socketTimeout: 300}), calls = [];
const credit = () => calls.push(redis.incr(tag + ':' + calls.length).catch(() => {}));
const block = ms => { for (const end = performance.now() + ms; performance.now() < end;); };
redis.on('error', () => {});
redis.ping().then(() => setImmediate(async () => {
  credit(), block(400);
  for (let n = 0; n < burst; ++n) credit();
  block(+tail);
  await Promise.all(calls), process.exit(0);
}));
"""
BURST = int(os.environ.get("BURST", 20))
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, twice = Resp(port := cluster.gateway(threads=2)), []
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    for game in range(12):
        words = ["node", "-e", GAME, *map(str, (port, game, BURST, 150 if CONTROL else 40))]
        subprocess.run(words, env=dict(cluster.env, NODE_PATH=str(modules)), check=True)
        twice.append(other.all(("GET", f"{game}:{n}") for n in range(BURST + 1)).count(b"2"))
verdict(not any(twice), f"of {BURST + 1} INCRs in each game, these applied twice: {twice}")
