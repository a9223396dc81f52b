#!/usr/bin/env python3
"""An ioredis job that counts without awaiting and then exits makes few equal writes of others fail.

The job works for 0.3 ms on each of 3,000 items, calls `redis.incr('hits')` for each, and ends with
process.exit(). It has no timeout, and nothing is sent again. In the control it awaits its last call first.
"""
import os
import subprocess
import time

from lib.harness import BIN, CONTROL, Cluster, Refused, Resp, isolate, verdict

JOB = """
const redis = new (require('ioredis'))({host: '127.0.0.1', port: +process.argv[1]});
redis.ping().then(() => setImmediate(async () => {
  let last;
  for (let n = 0; n < 3000; ++n) {
    for (const end = performance.now() + 0.3; performance.now() < end;);
    last = redis.incr('hits');
  }
  if (process.argv[2] == 'True') await last;
  process.exit(0);
}));
"""
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other = Resp(port := cluster.gateway())
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    subprocess.run(
        ["node", "-e", JOB, str(port), str(CONTROL)],
        env=dict(cluster.env, NODE_PATH=str(modules)),
        check=True,
    )
    time.sleep(0.1)
    counted, failed, end = other("GET", "hits"), [], time.monotonic() + 6
    while time.monotonic() < end:
        failed.append(isinstance(other("INCR", "hits"), Refused)), time.sleep(0.005)
verdict(
    sum(failed) <= 40,
    f"the job counted {counted}; then {sum(failed)} of {len(failed)} INCRs of another client failed in 6 s",
)
