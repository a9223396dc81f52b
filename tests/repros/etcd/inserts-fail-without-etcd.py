#!/usr/bin/env python3
"""While etcd is down, puts of new keys go on, as long as there is room and a keeper folds the logs.

Promise: C19, and the runbook's TesseraEtcdUnreachable ("Gets, puts and folding go on"). The trigger is
an outage of etcd during which the index needs its next level. In the control etcd stays up.
"""

import sys
import time
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

BEFORE, DURING = 220_000, 2_000_000


def bytes_on_loopback():
    return int(
        next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
        .split(":")[1]
        .split()[0]
    )


isolate()
with ByHand() as cluster:
    if cluster.load("put", "before:", BEFORE, 100)["failure"]:
        sys.exit("the first keys do not fit")
    time.sleep(3)
    if not CONTROL:
        cluster.kill("etcd-0")
    time.sleep(1)
    result = cluster.load("put", "during:", DURING, 100)
    time.sleep(4)
    start = bytes_on_loopback()
    time.sleep(2)
    print(
        f"with no client running, the cluster sends {(bytes_on_loopback() - start) // 2_000_000} MB a second"
    )
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not result["failure"],
    f"{result['stored']} of {DURING} new keys were stored"
    + (f", and then puts ended as {result['failure']}" if result["failure"] else ""),
)
