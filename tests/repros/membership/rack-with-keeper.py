#!/usr/bin/env python3
"""When a rack dies with a keeper and etcd's leader in it, the other keeper fails over once etcd has a leader.

Promises C15 and C17, and promises.md 4 ("the others take about a second to notice"). The rack has two
servers, one of them a home. In the control only the home dies with the keeper and the leader.
The live keeper used to yield to the dead one's key, whose lease etcd's new leader renews.
Only a slow election shows it, so etcd's other members are paused for a second.
"""

import json
import os
import signal
import subprocess
import time

from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked

isolate()
with Racked(racks="aabbccdd", code="2+1", shards=4, etcds=3, apart=True) as cluster:
    until_puts_work = cluster.prober()
    time.sleep(3)
    assert until_puts_work(10) is not None

    def leads(etcd):
        words = ["etcdctl", "--endpoints", cluster.ips[etcd] + ":2379", "endpoint", "status", "-w", "json"]
        status = json.loads(subprocess.run(words, capture_output=True).stdout)[0]["Status"]
        return status["leader"] == status["header"]["member_id"]

    home = cluster.node_at(cluster.home())
    servers = [home] if CONTROL else cluster.in_rack(cluster.rack[home])
    leader = next(filter(leads, cluster.etcds))
    cluster.power_off(*servers, "keeper-1", leader)
    for number, seconds in (signal.SIGSTOP, 1), (signal.SIGCONT, 0):
        for etcd in set(cluster.etcds) - {leader}:
            os.kill(cluster.pids[etcd], number)
        time.sleep(seconds)
    waited = 1 + (until_puts_work(25) or 25)
    print(*(line for line in (cluster.dir / "keeper-0.log").read_text().splitlines() if "leaves" in line))
verdict(waited < 5, f"service {waited:.1f} s after the fault")
