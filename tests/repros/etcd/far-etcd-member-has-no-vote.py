#!/usr/bin/env python3
"""A 1+1 group in two racks survives the loss of one, also if etcd's third member is slow to answer.

Each rack has a member of etcd and a keeper. The third member, at another site, answers its clients at 1
Mbit/s. No member restarts. Rack a dies. In the control the third member is as quick as the others.
"""

import subprocess
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked

RULES = """qdisc add dev lo root handle 1: htb
    class add dev lo parent 1: classid 1:1 htb rate 1mbit quantum 1500
    filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.7 match ip sport 2379 0xffff flowid 1:1
"""
isolate()
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
if not CONTROL:
    subprocess.run(["tc", "-batch", "-"], input=RULES, text=True, check=True)
with Racked(racks="aabb", voters=1, code="1+1", shards=1, etcds=3, memory="1GiB") as cluster:
    assert cluster.ips["etcd-2"] == "127.0.1.7"
    until(lambda: cluster.status()["whole"], 20, "whole")
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    time.sleep(12)
    print(summary(cluster, 6))
    cluster.kill("etcd-0", "keeper-0", *cluster.in_rack("a"))
    waited = until_puts_work(30)
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 30" if waited is None else f"service {waited:.1f}") + " s after the loss of a rack",
)
