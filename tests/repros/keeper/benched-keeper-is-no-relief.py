#!/usr/bin/env python3
"""A keeper on a bad link leaves its shards to a healthy one, also if that one lost etcd for a moment before.

docs/promises.md section 4 asks only for one keeper that reaches etcd and the servers, and keeper-1 does.
It was cut off from etcd for 6 s, but not in the control, and has been well for 8 s when keeper-0's link
falls back to 10 Mbit/s. Ten seconds later the home is killed.
"""

import json
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
load = dict(keys=20_000, clients=2, rate=20_000)
with ByHand(apart=True, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=1)
    time.sleep(4)
    if not CONTROL:
        cluster.cut(["keeper-1"], cluster.etcds)
    time.sleep(6)
    cluster.heal()
    time.sleep(8)
    running = cluster.start_bench(**load, seconds=30, no_load=True)
    for where, device in ((), "keeper-0"), (cluster.inside["keeper-0"], "eth0"):
        rule = f"tc qdisc add dev {device} root tbf rate 10mbit burst 64k latency 50ms"
        subprocess.run([*where, *rule.split()], check=True)
    time.sleep(10)
    cluster.kill(cluster.node_at(cluster.home()))
    result = json.loads(running.communicate()[0])
    subprocess.run(["grep", "leaves its shards", *(f"{k}.log" for k in cluster.keepers)], cwd=cluster.dir)
    keepers = [shard["keeper"].partition("#")[0] for shard in cluster.status()["shards"]]
failed = result["failed"] + result["unknown"]
verdict(
    not failed and result["max_us"] < 10e6,
    f"{failed} requests failed, the longest wait was {result['max_us'] / 1e6:.1f} s, and keeper-0 still has"
    f" {keepers.count('keeper-0')} of {len(keepers)} shards",
)
