#!/usr/bin/env python3
"""Three servers of 1 GiB at 2+1 go on taking small puts after one crash, whatever was put before.

On 7f6d071 a narrowed segment cannot hold a 4 MiB value (src/upkeep/packer.cpp:104), so such values stay
in the log, and fill it. The control puts 1 MiB values.
"""

import time

from lib.harness import CONTROL, Cluster, verdict

SIZE = (1 if CONTROL else 4) << 20
with Cluster(servers=3, code="2+1", memory="1GiB") as cluster:
    cluster.signal(cluster.node_at(cluster.by_duty()[0]))
    time.sleep(2)
    large = cluster.load("put", "replay:", 40, SIZE)
    time.sleep(10)
    small = cluster.load("put", "player:", 50_000, 1200)
verdict(
    small["stored"] == 50_000,
    (
        f"after {large['stored']} large values, {small['stored']} of 50000 small ones were stored"
        f" {small['failure']}"
    ),
)
