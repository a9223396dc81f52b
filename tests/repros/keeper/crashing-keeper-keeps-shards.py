#!/usr/bin/env python3
"""A server's death is failed over within 10 s while one keeper is well and the other dies again at each
start.

Promises B5, C14, C17 and C18. keeper-1 has a memory limit that is too low for its shards, so it aborts
as it takes them, and it is started again after 1 s, as the packaged unit does. In the control it has
the same limit, and is not started again. On 7f6d071, src/upkeep/keeper.cpp:211 deals shards to whoever
is listed in etcd, where the lease of 2 s (:14) outlasts the time between two starts. The roll call
never drops it either: each start has a new name (:39), for which the 1.1 s begin again (:100).
"""

import subprocess
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand(shards=16, memory="1GiB") as cluster:
    cluster.kill("keeper-1")
    time.sleep(4)
    starts, ended = 0, threading.Event()

    def supervise():
        global starts
        while not ended.is_set() and not (CONTROL and starts):
            starts += 1
            keeper = cluster.spawn(
                "prlimit",
                "--core=0",
                f"--stack={8 << 20}",
                f"--data={64 << 20}",
                *cluster.command("keeper", name="keeper-1"),
                stderr=subprocess.DEVNULL,
            )
            cluster.meant_to_crash.append(keeper)
            keeper.wait()
            ended.wait(1)

    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(5)
    allowed = cluster.run("ok-to-stop", cluster.home()).returncode == 0
    waited = cluster.failover_seconds(25)
    ended.set()
if waited is None:
    verdict(
        False,
        (
            "no service 25 s after a server's death, beside a healthy keeper; the other was started"
            f" {starts} times, and ok-to-stop had said {'yes' if allowed else 'no'}"
        ),
    )
verdict(
    waited < 10, f"service {waited:.1f} s after a server's death; the other keeper was started {starts} times"
)
