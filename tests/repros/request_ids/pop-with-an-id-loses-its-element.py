#!/usr/bin/env python3
"""A pop with ONCE gives its element to its caller, also through one server's crash.

Items: L20, P1 and P99. Workers take jobs from lists with ONCE id LPOP, and repeat the same words after
UNKNOWN or UNAVAILABLE, as docs/gateway.md says. A home or a standby is killed and restarted, again and again,
each time when the cluster is whole. Every job must have been received or still be in its list. The control
kills nothing.
"""

import itertools
import threading
import time
from collections import Counter

from lib.byhand import ByHand
from lib.gateway import in_background
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
stop, pushed, received, repeats = threading.Event(), [], [], Counter()


def once(store, *words):
    for sending in itertools.count():
        reply = store("ONCE", *words)
        if not (isinstance(reply, Refused) and reply.startswith(("UNKNOWN", "UNAVAILABLE"))):
            return reply, sending
        time.sleep(0.05)


def work(me, port):
    store = Resp(port)
    for n in itertools.count():
        if stop.is_set():
            return
        queue, job = f"jobs:{int(time.monotonic() * 4)}:{me % 2}", f"{me}-{n}"
        reply, _ = once(store, f"push-{job}", "RPUSH", queue, job)
        assert isinstance(reply, int) or reply == "REPEATED", reply
        pushed.append((queue, job.encode()))
        reply, sending = once(store, f"pop-{job}", "LPOP", queue)
        if reply == "REPEATED":
            repeats["a resend" if sending else "the first sending"] += 1
        received.append(reply)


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
        if repeats or time.monotonic() > end:
            break
    assert all(worker.is_alive() for worker in workers)
    stop.set(), [worker.join() for worker in workers]
    left = Resp(ports[0]).all(("LRANGE", queue, 0, -1) for queue in {queue for queue, _ in pushed})
    gone = {job for _, job in pushed} - set(received) - {job for jobs in left for job in jobs}
verdict(
    not gone,
    f"{len(gone)} of {len(pushed)} confirmed jobs reached nobody in {crashes} rounds; REPEATED answered"
    f" {dict(repeats)}",
)
