#!/usr/bin/env python3
"""With six of nine servers' clocks right, no key expires early, also if a client reaches only the other
three and has their wrong time.

docs/api.md: the cluster's time "is the median of the clocks of the memory servers". The servers whose clocks
are right are paused while the client runs. In the control they are not.
"""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import WrongMachines

isolate()
with WrongMachines({"memd-0", "memd-1", "memd-2"}) as cluster:

    def signal_the_others(number):
        for node in [] if CONTROL else set(cluster.servers) - cluster.wrong:
            os.kill(cluster.pids[node], number)

    def get(key):
        command = [*cluster.ahead, *cluster.command("get", key, timeout_ms=3000)]
        subprocess.run(command, env=cluster.env, capture_output=True)

    store, keys = Resp(cluster.gateway(threads=1, timeout_ms=10_000)), [f"session:{n}" for n in range(20)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    signal_the_others(signal.SIGSTOP)
    with ThreadPoolExecutor(len(keys)) as pool:
        list(pool.map(get, keys))
    signal_the_others(signal.SIGCONT)
    gone = store("MGET", *keys).count(None)
verdict(not gone, f"after a `tessera get` of each, {gone} of 20 keys with 5 minutes to live are gone")
