#!/usr/bin/env python3
"""In a cluster of three machines, one machine's wrong clock changes no expiry, also for a client that runs
on it.

Promises: docs/promises.md §2 (most wall clocks are about right), docs/api.md ("One wrong clock therefore
changes nothing") and the runbook's TesseraClockOff. src/verbs/cluster_clock.cpp:21 takes the lower
median of the client's clock and those of the servers that are connected. A client, keeper or command
that runs beside a server gives that machine two votes. At 2+1 that is two of four, and the lower median
is then the clock that is behind: a lock for 5 minutes is acknowledged, and has expired already. With one
other server down it is two of three, so a clock that is ahead wins too, and one get makes live keys
absent for everybody.

--control runs the commands on a machine with a right clock. The server's clock is still wrong.
"""

import subprocess
from functools import partial

from lib.harness import CONTROL, isolate, verdict
from lib.wrong_clock import OneWrongMachine, during_the_tie, silence_third_server


class WithCommands(OneWrongMachine):
    def run_there(self, *words, **flags):
        there = () if CONTROL else self.inside["memd-0"]
        return subprocess.run([*there, *self.command(*words, **flags)], env=self.env, capture_output=True)


isolate()
with WithCommands(-600) as cluster:
    keys = [f"lock:{n}" for n in range(10)]
    for key in keys:
        cluster.run_there("put", key, "owner", if_absent=True, ttl="5m").check_returncode()
    taken = sum(cluster.run("put", key, "rival", if_absent=True).returncode == 0 for key in keys)

with WithCommands(600) as cluster:
    for key in keys:
        cluster.run("put", key, "owner", ttl="5m").check_returncode()
    silence_third_server(cluster)
    during_the_tie(cluster, *(partial(cluster.run_there, "get", key) for key in keys))
    gone = sum(cluster.run("get", key).stdout != b"owner" for key in keys)
verdict(
    not taken and not gone,
    (
        f"10 minutes behind, all servers up: a rival took {taken} of 10 fresh 5-minute locks. "
        f"10 minutes ahead, one other server down: gets made {gone} of 10 live keys absent for all"
    ),
)
