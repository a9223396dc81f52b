#!/usr/bin/env python3
# Marks: open
"""A blocking pop on a healthy group gets an element that lies in its list, whatever keys the waiters before
it have.

Ten workers wait in BLMOVE on one queue, each for a list of its own in the other group. One more waits in
BLPOP for 15 s. The other group is paused, and 20 jobs are pushed. In the control the ten lists lie in the
queue's group.
"""

import os
import signal
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2) as cluster:
    port, status = cluster.gateway(threads=1), cluster.status()
    game, last, workers = Resp(port), Resp(port), [Resp(port) for _ in range(10)]
    for number, worker in enumerate(workers):
        mine = f"taken:{number}{{@{0 if CONTROL else 1}}}"
        worker.socket.sendall(encode("BLMOVE", "jobs{@0}", mine, "LEFT", "LEFT", 0)), time.sleep(0.05)
    last.socket.settimeout(40), last.socket.sendall(encode("BLPOP", "jobs{@0}", 15)), time.sleep(0.2)
    group = next(s["group"] for s in status["servers"] if s["address"] == status["shards"][1]["home"])
    out = [cluster.pids[cluster.node_at(s["address"])] for s in status["servers"] if s["group"] == group]
    pause(*out)
    assert game("RPUSH", "jobs{@0}", *range(20)) == 20
    pushed = time.monotonic()
    reply = last.read()
    waited, length = time.monotonic() - pushed, game("LLEN", "jobs{@0}")
    for pid in out:
        os.kill(pid, signal.SIGCONT)
verdict(
    isinstance(reply, list) and waited < 10,
    f"BLPOP answered {reply} {waited:.1f} s after the push, and the list then had {length} jobs",
)
