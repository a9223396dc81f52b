#!/usr/bin/env python3
"""Lowering --silence-ms takes effect at once, also for a home that has gone silent already."""

import signal
import time

from lib.harness import CONTROL, Cluster, Resp, until, verdict

with Cluster(servers=6, memory="256MiB") as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=1000))

    def works():
        return set(store.all(("SET", f"probe:{n}", n) for n in range(100))) == {"OK"}

    until(works, 5, "puts work")
    home = cluster.node_at(cluster.home())
    cluster.run("tune", silence_ms=600_000).check_returncode()  # For work on the network.
    time.sleep(2)
    if CONTROL:
        cluster.run("tune", silence_ms=400).check_returncode()
        time.sleep(2)
    cluster.signal(home, signal.SIGSTOP)  # But this one does not come back.
    time.sleep(1)
    cluster.run("tune", silence_ms=400).check_returncode()
    start = time.monotonic()
    while not (served := works()) and time.monotonic() - start < 30:
        pass
    waited = time.monotonic() - start
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    served and waited < 10,
    f"{waited:.1f} s after silence-ms was set back to 400, puts {'work' if served else 'still fail'}",
)
