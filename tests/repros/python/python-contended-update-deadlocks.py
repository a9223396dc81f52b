#!/usr/bin/env python3
"""An update whose function waits for another thread's use of the client ends, also after three conflicts.

docs/python.md: "Threads may share a client", and the function "may use the client". Here it reads a price
through a thread pool. A lock that another thread holds around its own calls has the same effect.

Since d7071da, python/tessera/_client.py:257 holds the session's lock while the in-line function runs. The
first three runs do not, so the program hangs only under contention, and no timeout ends that.

In the control the update has only two conflicts.
"""

import subprocess
import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()

WORKER = """
import sys, tessera
from concurrent.futures import ThreadPoolExecutor
client, rival, conflicts = tessera.Client(), tessera.Client(), iter(range(int(sys.argv[1])))
pool = ThreadPoolExecutor(1)
def buy(item):
    if next(conflicts, None) is not None:
        rival.increment("gold", 1)
    return b"%d" % (int(item.value) - int(pool.submit(client.get, "price").result()))
client.put("gold", b"100"), client.put("price", b"10")
assert client.update("gold", buy)
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    worker = cluster.spawn(sys.executable, "-c", WORKER, 2 if CONTROL else 3)
    try:
        assert worker.wait(20) == 0
    except subprocess.TimeoutExpired:
        verdict(False, "the update had not ended after 20 s")
verdict(True, "the update was applied")
