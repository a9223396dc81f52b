#!/usr/bin/env python3
"""Wide damage to the end of a standby's log, and then the home's death, never bring an old value back.

The control damages nothing.
"""

import sys

from lib.damage import undo_by_damage
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()  # So that it may write to the servers' memory.

with Cluster(memory="256MiB", shards=1) as cluster:
    undo_by_damage(cluster, *((0, 0) if CONTROL else (32, 64)))
    got = cluster.run("get", "sword")
    if got.returncode > 1 and b"lost" not in got.stderr:
        sys.exit(f"no answer: {got.stderr}")
    answer = "lost" if got.returncode > 1 else got.stdout[:5].decode() or "absent"
verdict(answer in ("sharp", "lost"), f"the sword is {answer}")
