#!/usr/bin/env python3
# Marks: open
"""A Python write that raises an Error other than OutcomeUnknown has not been applied.

Items: L33, C9 and P116. There is no fault. One multi_put has a value that is too large among small ones. Then
multi_puts fill a cluster until one raises. The control makes a put for each key.
"""

import os

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
wrong = []


def fails(pairs):
    for batch in [{key: value} for key, value in pairs.items()] if CONTROL else [pairs]:
        try:
            client.multi_put(batch)
        except tessera.OutcomeUnknown:
            return True
        except tessera.Error as error:
            if stored := sum(value is not None for value in client.multi_get(k for k in batch)):
                wrong.append(f"it raised Error({error.status.name}) and stored {stored} of {len(batch)} keys")
            return True
    return False


with Cluster(memory="64MiB", shards=2) as cluster, tessera.Client(cluster.dir / "cluster.toml") as client:
    assert fails({"a": "1", "b": "2", "large": bytes(5 << 20), "c": "3"})
    assert any(fails({f"{n}:{i}": os.urandom(50_000) for i in range(100)}) for n in range(200))
verdict(not wrong, "; ".join(wrong) or "no write that raised Error was applied")
