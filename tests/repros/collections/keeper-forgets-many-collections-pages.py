#!/usr/bin/env python3
# Marks: open
"""The pages of expired collections go within about 20 s, however many collections a shard has.

A keeper remembers 16 MiB of levels, and drops the rest until it reads their segments again 15 minutes later.
With short names that is about 90,000 levels. Long names and small pages keep this test small. The control has
a sixth of the collections.
"""

import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

NAMES = [f"{n}".ljust(1000, ".") for n in range(6000 if CONTROL else 36_000)]

isolate()
with Cluster(memory="512MiB", shards=1) as cluster:
    with open(cluster.dir / "cluster.toml", "a") as config:
        config.write("\n[client]\npage_bytes = 512\n")
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000, unordered=True))
    replies = store.all((("RPUSH", name, "." * 2200) for name in NAMES), depth=30)
    time.sleep(5)
    pages = cluster.status()["keys"] - len(NAMES)
    replies += store.all((("PEXPIRE", name, 100) for name in NAMES), depth=100)
    if any(isinstance(reply, Refused) for reply in replies) or pages < len(NAMES) / 2:
        raise SystemExit("the collections did not load")
    end = time.monotonic() + 60
    while (left := cluster.status()["keys"]) and time.monotonic() < end:
        time.sleep(1)
verdict(left == 0, f"{left} of {pages} pages were left a minute after their collections had expired")
