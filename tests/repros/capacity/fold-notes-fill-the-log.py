#!/usr/bin/env python3
# Marks: open
"""After one server's crash, a shard that is far from full goes on taking a write load that it took before.

Promises: P4 and P28. One shard has 10 million small keys, in under a third of its room. Games overwrite
40,000 a second, and the keeper's link has 200 Mbit/s. The standby is then killed. The control kills a server
that has neither the home nor the standby. It takes about 150 s and 3 GiB. `--until-whole` also times the
repair.
"""

import json
import sys
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.narrow import Narrow

isolate()
KEYS, RATE, MBIT, BEFORE, SECONDS = 10_000_000, 40_000, 200, 8, 52
JOB = {"keys": KEYS, "key_size": 16, "value_size": 8}

with Narrow(KEYS, keepers=1, shards=1, servers=6, code="4+1", memory="2GiB", log_size="32MiB") as cluster:
    # With so long a setting, the bulk load does not make the log grow.
    cluster.run("tune", keys=KEYS, open_chunk_ms=60_000)
    if cluster.run("fill", **JOB, clients=6).returncode:
        sys.exit("the keys did not load")
    cluster.run("tune", open_chunk_ms=3000)
    until(
        lambda: (s := cluster.status())["log_bytes"] == 0 and s["whole"] and not s["moving"], 60, "it rests"
    )
    cluster.shape(cluster.keepers[0], f"tbf rate {MBIT}mbit burst 128kb latency 20ms")
    shard = cluster.status()["shards"][0]
    victim = cluster.node_at(cluster.by_duty()[0] if CONTROL else shard["standbys"][0])
    load = cluster.start_bench(
        **JOB,
        no_load=True,
        reads=0,
        zipf=0,
        clients=4,
        rate=RATE,
        seconds=SECONDS,
        drop_refused=True,
        series=True,
    )
    time.sleep(BEFORE)
    cluster.kill(victim)
    killed_at, log_mib = time.monotonic(), []
    while load.poll() is None:
        log_mib.append(cluster.status()["log_bytes"] >> 20)
        time.sleep(4)
    result = json.loads(load.communicate()[0])
    print("MiB in the log of 32, every 4 s from the crash:", log_mib)
    if "--until-whole" in sys.argv:
        until(lambda: cluster.status()["whole"], 120, "the cluster is whole")
        print(f"it was whole {time.monotonic() - killed_at:.0f} s after the crash")
verdict(
    result["failed"] + result["unknown"] + result["wrong"] == 0,
    {
        name: result.get(name)
        for name in ("ops", "busy", "failed", "unknown", "wrong", "max_us", "first_failure")
    },
)
