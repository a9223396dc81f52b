#!/usr/bin/env python3
"""The secret changes three times under the main job, with encryption and an archive, and no request fails or
ends as unknown. A gateway that was idle throughout then writes and syncs. The control changes nothing.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="512MiB", archive=True) as cluster:
    config, file = cluster.dir / "cluster.toml", cluster.dir / "secret"
    config.write_text('encryption = "always"\n' + config.read_text())
    redis = Resp(cluster.gateway(threads=1, timeout_ms=10000))
    load = cluster.start_bench(keys=50_000, clients=16, rate=40_000, seconds=50)
    time.sleep(3)
    for _ in range(0 if CONTROL else 3):
        old, new = file.read_text().strip(), os.urandom(32).hex()
        for text in (f"{old}\naccept {new}\n", f"{new}\naccept {old}\n", new):
            file.write_text(text)
            if (check := cluster.run("check-secret")).returncode:
                verdict(False, check.stderr.decode())
        time.sleep(2)
    if load.poll() is not None:
        sys.exit("the load ended too soon")
    result = cluster.finish(load)
    synced = redis.all([("SET", "purchase", "sword"), ("WAITAOF", 1, 0, 0)])
    failovers = sum(shard["failovers"] for shard in cluster.status()["shards"])
verdict(
    not result["failed"] and not result["unknown"] and synced[0] == "OK" and synced[1][0] == 1,
    f"of {result['ops']} requests {result['failed']} failed and {result['unknown']} ended as unknown; the "
    f"longest took {result['max_us'] / 1000:.0f} ms; {failovers} failovers; the gateway said {synced}",
)
