#!/usr/bin/env python3
"""A job whose push was confirmed reaches a worker that stays connected, also through one server's crash.

Items: L45, A11, P1 and P83. Workers wait with BLPOP on four gateways. A home or a standby is killed and
restarted, again and again, each time when the cluster is whole. Every job must have been received or still be
in the list. The control kills nothing.
"""

import itertools
import threading
import time
from collections import Counter

from lib.byhand import ByHand
from lib.gateway import in_background
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
stop, pushed, received, errors = threading.Event(), set(), set(), Counter()


def work(me, port):
    store, queue = Resp(port), f"jobs:{me % 2}"
    for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        if isinstance(store("RPUSH", queue, job := b"%d-%d" % (me, n)), int):
            pushed.add(job)
        if isinstance(reply := store("BLPOP", queue, 1), Refused):
            errors[reply[:90]] += 1
        elif reply:
            received.add(reply[1])


with ByHand(shards=2) as cluster:
    ports = [cluster.gateway(threads=1) for _ in range(4)]
    workers = [in_background(work, me, ports[me // 4]) for me in range(16)]
    end = time.monotonic() + (20 if CONTROL else 70)
    for crashes in itertools.count(1):
        time.sleep(0.5)
        if not CONTROL:
            shard = cluster.status()["shards"][0]
            cluster.kill(node := cluster.node_at(shard["home"] if crashes % 2 else shard["standbys"][0]))
            cluster.boot(node)
        cluster.wait_whole(40)
        if errors.total() >= 2 or time.monotonic() > end:
            break
    assert all(worker.is_alive() for worker in workers)
    stop.set(), [worker.join() for worker in workers]
    left = {job for n in range(2) for job in Resp(ports[0])("LRANGE", f"jobs:{n}", 0, -1)}
gone = pushed - received - left
verdict(
    not gone,
    f"{len(gone)} of {len(pushed)} confirmed jobs reached nobody in {crashes} rounds; the pops' errors"
    f" were {dict(errors)}",
)
