#!/usr/bin/env python3
"""Python's multi_put ends near its client's timeout while a shard does not answer.

Promise: L14 and L16. It is the Python side of blocking-call-outlasts-its-timeout, and needs a fix of
its own. Trigger: a stall of a shard (here its home and the keepers are paused), and a batch of more
than 1 MiB for it. The control sends 60 small values. Cause: python/tessera/_session.py:80 holds
requests back while submit says BUSY, and each gets a whole timeout from the submit that is accepted.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
PROGRAM = """
import os, signal, sys, time, tessera

client = tessera.Client(timeout=0.5)
client.put("warm", "x")
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGSTOP)
start = time.monotonic()
try:
    client.multi_put({f"match:{n}": b"x" * int(sys.argv[1]) for n in range(60)})
except (tessera.Error, tessera.OutcomeUnknown):
    print(time.monotonic() - start)
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGCONT)
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    paused = [pid for name, pid in cluster.pids.items() if name.startswith("keeper")] + [
        cluster.pids[cluster.node_at(cluster.home())]
    ]
    seconds = cluster.output(sys.executable, "-c", PROGRAM, 100 if CONTROL else 1 << 20, *paused)
verdict(seconds < 2, f"a multi_put with a timeout of 0.5 s blocked for {seconds:.1f} s")
