#!/usr/bin/env python3
"""A write is applied once although ioredis, on the gateway's machine, stalls just past a timeout of 150 ms.

docs/gateway.md: the gateway "notices one that has stalled, and leaves with replies that have lain unread for
100 ms". Here they lie unread for 165 ms. In the case `lone` there is one INCR, soon after another command.
In `second` another follows 85 ms into the stall. In the control the stall lasts 300 ms.
"""
import os
import subprocess

from lib.harness import BIN, CONTROL, Cluster, Resp, isolate, verdict

GAME = """
const [port, tag, mode, timeout, stall] = process.argv.slice(1);
const redis = new (require('ioredis'))({host: '127.0.0.1', port: +port, socketTimeout: +timeout}), calls = [];
const credit = () => calls.push(redis.incr(tag + ':' + calls.length).catch(() => {}));
const block = ms => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
redis.on('error', () => {});
redis.ping().then(() => setImmediate(async () => {
  credit();
  if (mode == 'second') block(85), credit(), block(stall - 85);
  else block(+stall);
  await Promise.all(calls), process.exit(0);
}));
"""
TIMEOUT = int(os.environ.get("TIMEOUT", 150))
STALL = 300 if CONTROL else TIMEOUT + 15
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, twice = Resp(port := cluster.gateway(threads=2)), {"lone": 0, "second": 0}
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    for mode in twice:
        for game in range(12):
            words = ["node", "-e", GAME, *map(str, (port, f"{mode}{game}", mode, TIMEOUT, STALL))]
            subprocess.run(words, env=dict(cluster.env, NODE_PATH=str(modules)), check=True)
            twice[mode] += other("GET", f"{mode}{game}:0") == b"2"
verdict(not any(twice.values()), f"of 12 games of each kind, so many applied an INCR twice: {twice}")
