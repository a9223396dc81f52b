#!/usr/bin/env python3
# Marks: open
"""A counter's read gives a sum that the counter has had.

Items: L30, P2 and P49. There is no fault. A player is counted in by one client, and only after that has been
confirmed is counted out by another, so the number online is always 0 or 1. A third process reads it. In the
control the key is a plain one, with increment and get.
"""

import os
import time
from collections import Counter

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB", servers=12, groups=2, shards=8) as cluster:
    config, end, seen = cluster.dir / "cluster.toml", time.monotonic() + 15, Counter()
    if not (child := os.fork()):
        clients = [tessera.Client(config) for _ in range(8)]
        while time.monotonic() < end:
            for n, client in enumerate(clients):
                (client.increment if CONTROL else client.add_to_counter)("online", -1 if n % 2 else 1)
        os._exit(0)
    with tessera.Client(config) as client:
        while time.monotonic() < end:
            seen[int(client.get("online") or 0) if CONTROL else client.get_counter("online")] += 1
    assert os.waitpid(child, 0)[1] == 0
verdict(set(seen) <= {0, 1}, f"how often each sum was read: {dict(sorted(seen.items()))}")
