#!/usr/bin/env python3
"""A memory server whose machine is put back to an earlier snapshot counts as lost: no key goes back to an
old value, and "whole" is true.
"""

import contextlib
import os
import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict
from lib.snapshot import Snapshot, end_connections, freeze

isolate()


class Virtual(ByHand):
    @contextlib.contextmanager
    def reverted(self, address, seconds):
        """Takes a snapshot, and afterwards goes back to it, which takes that long. The server then has its
        old memory, the same incarnation and port, and no connections. The control keeps its memory.
        """
        pid = self.pids[node := self.node_at(address)]
        snapshot = Snapshot(pid)
        self.wait_whole()
        yield
        time.sleep(3)
        freeze(pid), time.sleep(seconds)
        if not CONTROL:
            snapshot.put_back()
        end_connections(pid)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.5)
        assert self.processes[node].poll() is None, "the server did not survive its restore"


# A home, at once.
keys = [f"gold:{n}" for n in range(1000)]
with Virtual(memory="1GiB") as cluster:
    store = Resp(cluster.gateway(unordered=True))
    store.all(("SET", key, 100) for key in keys)
    with cluster.reverted(cluster.home(), 0):
        if set(store.all(("SET", key, 40) for key in keys)) != {"OK"}:
            sys.exit("a put failed")
    cluster.wait_whole()
    old = sum(got != b"40" for got in store.all(("GET", key) for key in keys))

# A holder of blocks, in 3 s. The rebuild is slowed meanwhile, because that of a large server takes minutes.
with Virtual(memory="1GiB", subnet=2, rebuild_mib_per_s=1) as cluster:
    with cluster.reverted(cluster.by_duty()[0], 3):
        stored = cluster.load("put", "player:", 200_000, 1200)["stored"]
    time.sleep(1)
    cluster.run("tune", rebuild_mib_per_s=0).check_returncode()
    cluster.wait_whole()
    cluster.run("ok-to-stop", home := cluster.home(), wait=True, timeout_s=10).check_returncode()
    cluster.kill(cluster.node_at(home))
    read = cluster.load("get", "player:", stored, 1200)
verdict(
    not old and not read["not_right"],
    (
        f"{old} of {len(keys)} keys went back to an old value with a home; with a holder of blocks, "
        f"{read['not_right']} of {read['asked']} were lost by a stop that ok-to-stop allowed"
    ),
)
