#!/usr/bin/env python3
# Marks: quiet
"""No request fails or waits over 1 s when a dead server comes back behind a link of 10 MB/s, in a group
that is whole without it.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
load = dict(keys=200_000, clients=4, rate=220_000)
with Cluster(servers=7, memory="512MiB") as cluster:
    cluster.bench(**load, seconds=2)
    name = cluster.signal(cluster.node_at(address := cluster.home()))
    cluster.wait_whole()
    before = cluster.bench(**load, seconds=3, no_load=True)
    for rule in (
        ()
        if CONTROL
        else (  # These slow only what is sent to that server's port.
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:1 htb rate 80mbit quantum 65536",
            (
                "filter add dev lo parent 1: protocol ip u32 match ip dport"
                f" {address.partition(':')[2]} 0xffff flowid 1:1"
            ),
        )
    ):
        subprocess.run(["tc", *rule.split()], check=True)
    running = cluster.start_bench(**load, seconds=15, no_load=True)
    cluster.run("start", name, dir=cluster.dir).check_returncode()
    time.sleep(12)
    print(cluster.run("status").stdout.decode())
    after = json.loads(running.communicate()[0])
failed = after["failed"] + after["unknown"] + after["wrong"]
verdict(
    not failed and after["max_us"] <= 1e6,
    (
        f"longest wait {after['max_us'] / 1000:.0f} ms (goal 1000), p99 {after['p99_us'] / 1000:.0f} ms "
        f"({before['p99_us'] / 1000:.0f} without that server), {failed} failed"
    ),
)
