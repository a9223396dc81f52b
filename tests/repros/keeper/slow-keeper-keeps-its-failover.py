#!/usr/bin/env python3
"""A keeper whose own link is bad leaves its shards to a healthy keeper, so a crash costs under 10 s.

Since 2eb57e1 a keeper's lag counts for nothing while any of its shards is in `reconfigure`. This is
keeper-on-a-bad-link-keeps-shards with the home killed one second after the link has slowed, and not ten.
With `--lasting` the link has been slow for a minute, and the home dies as that keeper takes shards again.
In the control the ten seconds pass.
"""

import json
import os
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
LASTING = "--lasting" in sys.argv
load = dict(keys=20_000, clients=2, rate=20_000, reads=0.5)
with ByHand(apart=True, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=1)
    time.sleep(4)
    running = cluster.start_bench(**load, seconds=110 if LASTING else 45, no_load=True)
    time.sleep(5)

    def its_homes():
        return [s["home"] for s in cluster.status()["shards"] if (s["keeper"] or "").startswith("keeper-0")]

    home = its_homes()[0]
    for where, device in ((), "keeper-0"), (cluster.inside["keeper-0"], "eth0"):
        rule = f"tc qdisc add dev {device} root tbf rate 10mbit burst 64k latency 50ms"
        subprocess.run([*where, *rule.split()], check=True)
    if LASTING:
        time.sleep(15)
        home = until(its_homes, 70, "the slow keeper takes shards again")[0]
    time.sleep(10 if CONTROL else 1)
    cluster.kill(cluster.node_at(home))
    result = json.loads(running.communicate()[0])
    os.system(f"cd {cluster.dir}; grep -E 'paused|leaves' keeper-*.log | sed 's/lost .*paused/paused/'")
failed = result["failed"] + result["unknown"]
verdict(
    not failed and result["max_us"] < 10e6,
    f"{failed} requests failed, and the longest wait was {result['max_us'] / 1e6:.1f} s",
)
