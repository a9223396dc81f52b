#!/usr/bin/env python3
"""An idle gateway uses no processor, also after a firewall has rejected one of its dials.

If the machine itself rejects a SYN with ICMP, as its own firewall or its containers' host does, Linux queues
the error on the socket and goes on dialling. Unless it is taken off that queue, epoll
reports the socket at every turn, for as long as the connection lasts.

A gateway starts while its host rejects its packets to one server, which ends half a second later. In the
control the host drops them silently.
"""

import os
import time
from pathlib import Path

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict


def cpu_seconds(process):
    stat = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


isolate()
with ByHand(servers=4, code="2+1", shards=1, clients=1, apart=True) as cluster:
    shard = cluster.status()["shards"][0]
    rule = f"pref 9 from {cluster.ips['client-0']} to {cluster.ips[cluster.node_at(shard['standbys'][0])]}"
    ip(f"rule add {rule} {'blackhole' if CONTROL else 'prohibit'}")
    cluster.spawn("sh", "-c", f"sleep 0.5; ip rule del {rule}")
    store, gateway = cluster.connect("client-0", threads=1), cluster.children[-1]
    time.sleep(3)
    assert store("SET", "gold", 1) == "OK"
    time.sleep(10)
    before = cpu_seconds(gateway)
    time.sleep(5)
    used = cpu_seconds(gateway) - before
verdict(used < 0.5, f"15 s after the fault had ended, an idle gateway used {used:.1f} s of processor in 5 s")
