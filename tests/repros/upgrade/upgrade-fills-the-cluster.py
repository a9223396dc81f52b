#!/usr/bin/env python3
"""A cluster with large indexes, which release 0.3.1 has nearly filled, still takes puts after the
upgrade.

Room to rehash a whole index was once kept at all times.
"""

import time

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import isolate, verdict
from lib.upgrade import leave_format_3


def look() -> tuple[bool, str]:
    time.sleep(6)
    status = cluster.status()
    taken = all(cluster.run("put", f"gold:{n}", "1").returncode == 0 for n in range(20))
    return taken, f"{status['live_bytes'] >> 20} of {status['usable_bytes'] >> 20} MiB"


isolate()
old, new = programs_of("2aa71e1", "TESSERA_THIRD_RELEASE_BIN"), harness.BIN
last = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN")
harness.BIN = old
with ByHand(servers=6, code="4+1", shards=3, memory="384MiB") as cluster:
    for load in ("session:", 1_200_000, 1), ("inventory:", 113_500, 8000):
        cluster.fill(*load)
        time.sleep(5)
    looks = [look()]
    assert looks[0][0], looks
    leave_format_3(cluster, last, new)
    looks.append(look())
verdict(
    all(taken for taken, _ in looks),
    ", then ".join(f"puts are {'taken' if taken else 'refused'} at {size}" for taken, size in looks),
)
