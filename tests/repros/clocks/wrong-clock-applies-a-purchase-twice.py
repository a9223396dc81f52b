#!/usr/bin/env python3
"""A request id is kept for ten minutes, although a client that reaches one group shares that group's clocks,
which are 20 minutes fast.

In the control the client reaches every group.
"""

import os
import signal
import subprocess

from lib.harness import CONTROL, isolate, verdict
from lib.wrong_clock import WrongMachines, with_clock_ahead


class TwentyMinutesFast(WrongMachines):
    def wrong_clock(self) -> tuple[str, str]:
        return with_clock_ahead(self.dir, 1200)


isolate()
with TwentyMinutesFast({"memd-0", "memd-1", "memd-2"}) as cluster:

    def signal_other_groups(number: int) -> None:
        for node in [] if CONTROL else set(cluster.servers) - cluster.wrong:
            os.kill(cluster.pids[node], number)

    keys = [f"gold:{n}" for n in range(30)]
    for key in keys:
        assert cluster.run("incr", key, 100, request_id="order-1").returncode == 0
    signal_other_groups(signal.SIGSTOP)
    commands = [(*cluster.ahead, *cluster.command("incr", key, 0, timeout_ms=4000)) for key in keys]
    writers = [
        cluster.spawn(*each, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for each in commands
    ]
    assert 0 in [writer.wait() for writer in writers], "a write that needs no time goes through"
    signal_other_groups(signal.SIGCONT)
    for key in keys:
        cluster.run("incr", key, 100, request_id="order-1")
    gold = [cluster.run("get", key).stdout.decode() for key in keys]
verdict(set(gold) == {"100"}, f"after one purchase of 100 and its repeat, the keys hold {gold}")
