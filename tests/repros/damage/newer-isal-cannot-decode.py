#!/usr/bin/env python3
"""Every key survives the crash of one server with ISA-L 2.31 or later, whose tables have another layout.

ISAL names the libisal.so.2 to try. Without it, the stand-in of tests/system_libraries is used, which needs no
special processor. The control uses the system's library.
"""

import os
import sys
import time

from lib.harness import BIN, CONTROL, Cluster, verdict
from lib.membership import census, start_again, tally

KEYS, SIZE = 20_000, 1200

if not CONTROL:
    os.environ["LD_PRELOAD"] = os.environ.get("ISAL") or str(BIN.parent / "lib/libother_tables.so")
with Cluster(servers=5, memory="256MiB", fold_age_ms=200) as cluster:
    if set(census(cluster, "put", "k", KEYS, SIZE)) != {"="}:
        sys.exit("the load failed")
    while (status := cluster.status())["log_bytes"] or status["live_bytes"] < KEYS * SIZE:
        time.sleep(0.2)
    # Each segment has a block on every server, so at least one of two holds data, and not parity.
    after = ""
    for node in ("memd-0", "memd-1"):
        cluster.signal(node)
        after += census(cluster, "get", "k", KEYS, SIZE)
        start_again(cluster, node)
        cluster.wait_whole()
verdict(set(after) == {"="}, f"after each of two crashes in turn at 4+1: {tally(after)}")
