#!/usr/bin/env python3
"""A minority of wrong clocks expires no key, also after a few deaths and if the right ones answer late.

Three machines of seven are 10 minutes ahead. Two of the others die, and the cluster is whole after each. A
get then runs on a wrong machine, while the two right servers that are left are 0.2 s late.
`ClusterClock::count` leaves out the dead as soon as all that have answered so far agree with the caller, so
the three are a majority of five. The get raises the horizon, and every key with under 10 minutes to live is
absent for everybody, new ones too, even once all clocks are right. In the control no server dies.
"""

import signal
import subprocess
import time

from lib.harness import CONTROL, isolate, verdict
from lib.wrong_clock import SteppingMachines

isolate()
with SteppingMachines(wrong=["memd-0", "memd-1", "memd-2"], groups="0000000") as cluster:
    keys = [f"session:{n}{{@0}}" for n in range(20)]
    for key in keys:
        cluster.run("put", key, "owner", ttl="5m").check_returncode()
    for server in [] if CONTROL else ["memd-5", "memd-6"]:
        cluster.kill(server)
        cluster.wait_whole()
    cluster.step()
    time.sleep(2)
    late = [cluster.processes[server] for server in ("memd-3", "memd-4")]
    for gets in range(1, 16):
        for process in late:
            process.send_signal(signal.SIGSTOP)
        words = (*cluster.inside["memd-0"], *cluster.command("get", keys[0]))
        get = cluster.spawn(*words, stdout=subprocess.DEVNULL)
        time.sleep(0.2)
        for process in late:
            process.send_signal(signal.SIGCONT)
        time.sleep(0.7), get.kill()
        if get.wait() == 1:
            break
    with open(cluster.dir / "ahead", "r+b") as ahead:
        ahead.write(bytes(8))
    time.sleep(2)
    gone = sum(cluster.run("get", key).returncode == 1 for key in keys)
    cluster.run("put", "lock{@0}", "owner", ttl="5m").check_returncode()
    taken = cluster.run("put", "lock{@0}", "rival", if_absent=True).returncode == 0
verdict(
    not gone and not taken,
    f"after {gets} gets, {gone} of 20 keys with 5 minutes to live are gone; a rival took a new lock: {taken}",
)
