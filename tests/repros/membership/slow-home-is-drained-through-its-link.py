#!/usr/bin/env python3
"""Service resumes within 10 s when a home's link falls to 10 Mbit/s, as it does when that link dies.

docs/promises.md section 4, and TesseraServerSlow in docs/runbook.md. The group has a spare server, and
every other link is fast. In the control the home's link is dead.
"""

import json
import os
import subprocess

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
load = dict(keys=20_000, clients=2, rate=20_000)
with ByHand(apart=True, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=1)
    home = cluster.node_at(cluster.home())
    running = cluster.start_bench(**load, seconds=45, no_load=True)
    rule = "tc qdisc add dev {} root " + (
        "pfifo limit 0" if CONTROL else "tbf rate 10mbit burst 64k latency 50ms"
    )
    for where, device in ((), home), (cluster.inside[home], "eth0"):
        subprocess.run([*where, *rule.format(device).split()], check=True)
    result = json.loads(running.communicate()[0])
    os.system(f"cat {cluster.dir}/keeper-*.log | sort | grep -E 'in touch|slow link|epoch' | cut -c12-110")
failed = result["failed"] + result["unknown"]
verdict(
    not failed and result["max_us"] < 10e6,
    f"{failed} of 900000 requests failed, and the longest wait was {result['max_us'] / 1e6:.1f} s",
)
