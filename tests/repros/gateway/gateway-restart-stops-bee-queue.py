#!/usr/bin/env python3
# Marks: open
"""bee-queue takes jobs again after its gateway has been restarted, as each upgrade demands.

The gateway is stopped with SIGTERM and started on the same port. In the control it keeps running. NODE_PATH
must have bee-queue.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

TICKETS = r"""
const queue = new (require('bee-queue'))(
  'tickets', {redis: {host: '127.0.0.1', port: 6379}, isWorker: false});
queue.on('error', () => {});
require('readline').createInterface(process.stdin).on('line', async () => {
  const saves = await Promise.allSettled([...Array(20)].map(() => queue.createJob({}).save()));
  console.log(JSON.stringify(saves.flatMap(save => save.reason?.message ?? [])));
});
"""
isolate()
with Cluster(memory="256MiB") as cluster:

    def start():
        gateway = cluster.start("gateway", port=6379)
        return until(lambda: Resp(6379)("PING") == "PONG" and gateway, 10, "the gateway answers")

    def failures():
        print(file=app.stdin, flush=True)
        return json.loads(app.stdout.readline())

    gateway = start()
    app = cluster.spawn("node", "-e", TICKETS, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert not failures()
    if not CONTROL:
        gateway.terminate(), gateway.wait(), start()
    time.sleep(12)
    failed = failures()
verdict(not failed, f"12 s later, {len(failed)} of 20 jobs were refused {set(failed) or ''}")
