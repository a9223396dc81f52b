#!/usr/bin/env python3
"""A slow link costs no room where the group cannot do without that server.

The runbook's TesseraServerSlow, and promise 4. Five servers at 4+1 share the homes and are 92% full. One
link falls to 100 Mbit/s. The drain is refused, but the server's copies go to the other four all the same,
with no check of the room. In the control no link is slow.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict
from lib.membership import summary

isolate()
with ByHand(apart=True, servers=5, memory="512MiB", homes=5) as cluster:
    cluster.load("put", "a", 2000, 4000)
    time.sleep(3)
    room = 4 * min(shard["usable_bytes"] for shard in cluster.status()["shards"])
    assert not cluster.load("put", "b", int(0.92 * room / 4010) - 2000, 4000)["failure"]
    time.sleep(4)
    print(summary(cluster, 14))
    store, home = Resp(cluster.gateway(unordered=True, threads=1)), "memd-0"
    if not CONTROL:
        for where, device in ((), home), (cluster.inside[home], "eth0"):
            rule = f"tc qdisc add dev {device} root tbf rate 100mbit burst 64k latency 50ms"
            subprocess.run([*where, *rule.split()], check=True)
        until(lambda: b"SLOW LINK" in cluster.run("status").stdout, 30, "the link is found slow")
    time.sleep(14)
    refused = [r for r in store.all(("SET", f"probe:{n}", n) for n in range(60)) if isinstance(r, Refused)]
    print(summary(cluster, 14))
verdict(not refused, f"{len(refused)} of 60 puts were refused {refused[:1]}")
