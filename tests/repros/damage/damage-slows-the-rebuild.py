#!/usr/bin/env python3
"""At 4+2, one damaged block does not make the rebuild after a crash move hundreds of times the data.

C2 and docs/sizing.md ("A rebuild reads k bytes for each byte that was lost"). The cluster has 40 MB of small
values. One block of 2 MiB is zeroed on one server (not in the control), and another server dies. That is
within the code. The walk once read its whole part again after every 16 repairs.
"""

import os
import re
import sys
import time

from lib.damage import holders
from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census

isolate()
BLOCK, KEY = 2 << 20, re.compile(rb"k\d{4}")


def traffic_mib():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line) >> 20


with Cluster(servers=7, code="4+2", memory="256MiB", shards=1, fold_age_ms=200, silence_ms=1500) as cluster:
    census(cluster, "put", "k", 320_000, 100)
    time.sleep(3)
    one, other = sorted(holders(cluster), key=lambda server: -len(KEY.findall(server.image)))[:2]
    # A block of data, and not of parity, has its keys in the clear.
    blocks = [
        at for at in range(BLOCK, 32 << 20, BLOCK) if len(KEY.findall(one.image, at, at + BLOCK)) > 10_000
    ]
    if not blocks:
        sys.exit("found no block of data")
    if not CONTROL:
        os.pwrite(one.memory, bytes(BLOCK), one.base + blocks[0])
    before, began = traffic_mib(), time.monotonic()
    cluster.signal(cluster.node_at(other.address))
    time.sleep(0.5)
    code = cluster.run("wait", timeout_s=40).returncode
    moved, took = traffic_mib() - before, time.monotonic() - began
verdict(code == 0 and moved < 2000, f"wait exits {code} after {took:.1f} s and {moved} MiB of traffic")
