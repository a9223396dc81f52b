#!/usr/bin/env python3
# Marks: open
"""Keyv's setMany stores its keys, or fails where its caller can see it.

Items: L39, A13 and P87. There is no fault. Keyv sends one MULTI for 129 keys. The control has 128. It needs
the npm packages keyv and @keyv/redis in NODE_PATH or among the gateway's test clients.
"""

import os
import subprocess

from lib.harness import BIN, CONTROL, Cluster, isolate, verdict

isolate()
GAME = """
const {createKeyv} = require('@keyv/redis'), [port, count] = process.argv.slice(1);
const keyv = createKeyv('redis://127.0.0.1:' + port), keys = [...Array(+count).keys()].map(n => 'item' + n);
(async () => {
  const answer = await keyv.setMany(keys.map(key => ({key, value: 'sword'}))).catch(() => false);
  const failed = answer === false || (Array.isArray(answer) && answer.includes(false));
  const stored = (await Promise.all(keys.map(key => keyv.get(key)))).filter(Boolean).length;
  console.log(failed, stored), process.exit(0);
})();
"""
count = 128 if CONTROL else 129
with Cluster(memory="256MiB") as cluster:
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    words = ["node", "-e", GAME, str(cluster.gateway()), str(count)]
    failed, stored = subprocess.check_output(
        words, env=dict(cluster.env, NODE_PATH=str(modules)), timeout=30
    ).split()
verdict(
    failed == b"true" or int(stored) == count,
    f"setMany failed: {failed.decode()}; {int(stored)} of {count} keys are stored",
)
