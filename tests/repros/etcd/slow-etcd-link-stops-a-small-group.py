#!/usr/bin/env python3
"""A 1+1 group in two racks survives the loss of one, also if etcd is at a third site, behind 10 Mbit/s.

In the control that link has no limit.
"""

import os
import subprocess
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked

SHARDS, RATE = int(os.environ.get("SHARDS", 16)), os.environ.get("RATE", "10mbit")
isolate()
with Racked(
    racks="aabb", voters=1, code="1+1", shards=SHARDS, etcds=3, memory="4GiB", log_size="32MiB"
) as cluster:
    until(lambda: cluster.status()["whole"], 30, "whole")
    # Only what etcd sends to its clients is limited.
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    rules = f"""qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {RATE} quantum 1500
        qdisc add dev lo parent 1:1 bfifo limit 100000
        filter add dev lo parent 1: protocol ip u32 match ip sport 2379 0xffff flowid 1:1
    """
    if not CONTROL:
        subprocess.run(["tc", "-batch", "-"], input=rules, text=True, check=True)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    time.sleep(8)
    print(summary(cluster, 6))
    cluster.kill(*cluster.in_rack("a"))
    waited = until_puts_work(40)
    print(summary(cluster, 6))
    print(*(cluster.dir / "keeper-1.log").read_text().splitlines()[-3:], sep="\n")
verdict(
    waited is not None and waited < 10,
    ("no service 40" if waited is None else f"service {waited:.1f}") + " s after the loss of a rack",
)
