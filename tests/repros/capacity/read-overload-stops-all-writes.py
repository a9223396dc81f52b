#!/usr/bin/env python3
# Marks: open
"""When the main job is more than the home's link can carry, the clients refuse the excess, and what they
accept ends in time.

Promise: P34 (docs/api.md#overload). 100 game servers offer 40,000 operations a second on values of 1,200
bytes, 85% of them gets, and drop what is refused. The servers' links of 100 Mbit/s carry about half of that.
Nothing is faulty. In the control, 8 game servers offer the same load.
"""

import json
import subprocess
import sys

from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
KEYS = 200_000
subprocess.run("ip link set lo mtu 9000".split(), check=True)

with Cluster(memory="512MiB", shards=2, log_size="32MiB") as cluster:
    if cluster.run("fill", keys=KEYS).returncode:
        sys.exit("the keys did not load")
    until(lambda: cluster.status()["log_bytes"] == 0, 30, "the log is folded")
    rules = ["qdisc add dev lo root handle 1: htb default 99"]
    ports = [server["address"].rpartition(":")[2] for server in cluster.status()["servers"]]
    for n, (port, way) in enumerate(((port, way) for port in ports for way in ("sport", "dport")), 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{n} htb rate 100mbit burst 64k quantum 10000",
            f"qdisc add dev lo parent 1:{n} bfifo limit 600k",
            f"filter add dev lo parent 1: protocol ip u32 match ip {way} {port} 0xffff flowid 1:{n}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)
    job = {"keys": KEYS, "zipf": 0, "clients": 8 if CONTROL else 100, "rate": 40_000, "seconds": 55}
    load = cluster.start_bench(**job, no_load=True, drop_refused=True, series=True)
    result = json.loads(load.communicate()[0])
if not result["busy"]:
    sys.exit("there was no overload")
last = result["series"][-15:]
writes, errors = sum(second["writes"]["count"] for second in last), sum(second["errors"] for second in last)
print(f"in the last 15 s, the clients accepted {writes} writes, and {errors} requests failed")
verdict(
    result["failed"] + result["unknown"] + result["wrong"] == 0,
    {name: result.get(name) for name in ("ops", "busy", "failed", "unknown", "wrong", "first_failure")},
)
