#!/usr/bin/env python3
# Marks: test
"""A restore from the archive leaves the request ids of keys that are not archived (docs/api.md).

An order deletes a voucher and pays out, both outside the archive. The operator then takes the archived keys
back with `--at` and `--overwrite`, which rolls nothing of that order back. The order is sent again. In the
control the operator adds `--prefix`, which chooses the same keys.
"""

import time
from datetime import datetime, timezone

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
with Archived(shards=2) as cluster:
    cluster.archive("inventory:")
    client = cluster.client()
    client.put("inventory:ann", "sword")
    client.put("voucher:7", "unused")
    order = [tessera.Step.delete("voucher:7"), tessera.Step.increment("gold:ann", 100)]
    assert client.commit(order, request_id="order-1182")
    time.sleep(3)
    then = f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%SZ}"
    time.sleep(2)
    chosen = ["--prefix=inventory:"] if CONTROL else []
    cluster.must("restore", *ARCHIVERS.values(), "--at", then, "--overwrite", *chosen)
    again = client.commit(order, request_id="order-1182")
    gold = client.get("gold:ann")
verdict(gold == b"100", f"the order's repeat had repeated={again.repeated}, and its 100 gold are now {gold}")
