#!/usr/bin/env python3
"""While etcd's disk hangs indexes still grow, also if a holder of blocks dies just after it began to.

The runbook's TesseraEtcdUnreachable, and promises.md: writes go on while etcd is down. Until its next write
such an etcd answers reads, so the read in ShardTerm::commit() lets through a commit that gets no answer and
that no draft may follow. In the control the server dies 15 s later, when the keepers have noticed.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict


def store(prefix, count):
    """The load gives up after 2 s without progress, as may happen on a busy machine."""
    for _ in range(3):
        if not (result := cluster.load("put", prefix, count, 100))["failure"]:
            break
    return result


isolate()
with ByHand() as cluster:
    assert not store("before:", 220_000)["failure"]
    time.sleep(3)
    holder, etcd = cluster.node_at(cluster.by_duty()[0]), cluster.pids["etcd-0"]
    hang = "strace -qq -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=600s -p"
    tracer = cluster.spawn(*hang.split(), etcd, stderr=subprocess.DEVNULL)
    until(lambda: f"TracerPid:\t{tracer.pid}\n" in open(f"/proc/{etcd}/status").read(), 5, "strace attaches")
    time.sleep(15 if CONTROL else 0.1)
    cluster.kill(holder)
    time.sleep(10)
    result = store("during:", 700_000)
    tracer.kill(), tracer.wait()
verdict(not result["failure"], f"{result['stored']} of 700000 new keys were stored {result['failure']}")
