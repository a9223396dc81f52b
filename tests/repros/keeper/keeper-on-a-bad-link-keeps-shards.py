#!/usr/bin/env python3
"""A keeper whose own link is bad leaves its shards to a healthy keeper, so a crash costs under 10 s.

docs/promises.md section 4 asks only for one keeper that reaches etcd and the servers, and keeper-1 does.
Keeper-0's link has fallen back to 10 Mbit/s, or with `--lossy` loses a quarter of its packets. Ten seconds
later the home is killed. In the control keeper-0's link is dead altogether, and all is well.
"""

import json
import os
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
load = dict(keys=20_000, clients=2, rate=20_000)
with ByHand(apart=True, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=1)
    time.sleep(4)
    running = cluster.start_bench(**load, seconds=40, no_load=True)
    if CONTROL:
        cluster.cut(["keeper-0"], cluster.servers + cluster.etcds)
    elif "--lossy" in sys.argv:
        drops = "".join(f"{way} keeper-0 numgen random mod 100 < 25 drop; " for way in ("iifname", "oifname"))
        table = f"table ip lossy {{ chain f {{ type filter hook forward priority 0; {drops}}}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    else:
        for where, device in ((), "keeper-0"), (cluster.inside["keeper-0"], "eth0"):
            rule = f"tc qdisc add dev {device} root tbf rate 10mbit burst 64k latency 50ms"
            subprocess.run([*where, *rule.split()], check=True)
    time.sleep(10)
    cluster.kill(cluster.node_at(cluster.home()))
    result = json.loads(running.communicate()[0])
    os.system(f"grep -h -o 'shard.*failover.*' {cluster.dir}/keeper-*.log | sed 's/lost the.*paused/paused/'")
    keepers = [shard["keeper"].partition("#")[0] for shard in cluster.status()["shards"]]
failed = result["failed"] + result["unknown"]
verdict(
    not failed and result["max_us"] < 10e6,
    f"{failed} requests failed, the longest wait was {result['max_us'] / 1e6:.1f} s, and keeper-0 still has"
    f" {keepers.count('keeper-0')} of {len(keepers)} shards",
)
