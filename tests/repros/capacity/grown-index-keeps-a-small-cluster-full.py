#!/usr/bin/env python3
"""A full cluster takes puts again once a third of its keys have been deleted.

docs/sizing.md: a full shard shrinks its index whenever that gives it more room. There is no fault. Four
servers of 96 MiB are filled with small keys. The index grows by a step that leaves the shard a quota of 0, so
even overwrites are refused. A smaller index gives the room back, but a full shard once shrank its index no
sooner than any other. In the control the values have 1,000 bytes, so the index does not grow.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Connections, isolate, verdict

isolate()
with ByHand(servers=4, code="2+1", shards=1, memory="96MiB") as cluster:
    store = Connections(cluster.gateway(threads=1, unordered=True), 4)
    value, keys = "x" * (1000 if CONTROL else 8), 0
    while set(store.all(("SET", f"k{n}", value) for n in range(keys, keys + 1000))) == {"OK"}:
        keys += 1000
    time.sleep(10)
    # In two steps, since an index that has grown ahead is given back once.
    for first, end in (0, keys // 8), (keys // 8, keys // 3):
        assert set(store.all(("DEL", f"k{n}") for n in range(first, end))) == {1}
        time.sleep(10)
    answer, status = store.all([("SET", f"k{keys - 1}", value)])[0], cluster.status()
    shard = status["shards"][0]
verdict(
    answer == "OK",
    f"it took {keys} keys; with {shard['keys']} left in {shard['index_slots']} slots, `usable_bytes` is"
    f" {status['usable_bytes']}, and an overwrite gets: {answer}",
)
