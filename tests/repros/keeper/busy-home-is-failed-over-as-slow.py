#!/usr/bin/env python3
"""A healthy server whose link is merely full is not found slow, failed over or drained.

The runbook's TesseraServerSlow ("its link carries less than 20 MB/s") and "no false failovers". Every
server's link carries 50 MB/s each way, and there is no fault. Clients that wait for their answers, 85% of
them gets, fill the home's link outwards. In the control they ask for a fraction of that.
"""

import json
import subprocess

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
load = dict(keys=1333, value_size=30_000, value_cache=0)
pace = dict(rate=300) if CONTROL else dict(shape="closed", in_flight=8)
with ByHand(apart=True, servers=7, memory="512MiB") as cluster:
    cluster.bench(**load, clients=2, rate=100, seconds=0.2)
    for server in cluster.servers:
        for where, device in ((), server), (cluster.inside[server], "eth0"):
            rule = f"tc qdisc add dev {device} root tbf rate 400mbit burst 256k latency 50ms"
            subprocess.run([*where, *rule.split()], check=True)
    result = json.loads(
        cluster.start_bench(**load, **pace, clients=32, seconds=30, no_load=True).communicate()[0]
    )
    lines = sorted(
        line for k in cluster.keepers for line in (cluster.dir / f"{k}.log").read_text().splitlines()
    )
slow = [line for line in lines if "behind a slow link" in line]
failovers = sum("lost the home" in line or "lost a standby" in line for line in lines)
print(*slow, sep="\n")
verdict(
    not slow and not failovers,
    f"{len(slow)} findings of a slow link and {failovers} failovers; {result['ops']} requests,"
    f" {result['failed'] + result['unknown']} failed, longest wait {result['max_us'] / 1e6:.1f} s",
)
