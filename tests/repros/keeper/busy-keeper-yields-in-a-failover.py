#!/usr/bin/env python3
"""A failover that its keeper's link can carry within 10 s is not begun again by each keeper in turn.

Three keepers have equal links of 100 Mbit/s, with queues of 200 ms. The home dies with 75 MB in its log. In
the control there is one keeper. With `--stall` the links carry a tenth of that for the first 0.5 s.
`--pause` is for pause-restarts-a-long-failover. The log stays behind unless `--with-keeper` kills the shard's
keeper too, whose successor must copy all of it.
"""

import signal
import subprocess
import sys
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.membership import census


class LossBased(ByHand):
    """Reno fills a queue, as Linux's usual CUBIC does. BBR does not."""

    def plug(self, node):
        super().plug(node)
        route = f"route change default via {self.ips[node][:-1]}1 congctl reno"
        ip(route, inside=self.inside[node])


isolate()
cluster = LossBased(apart=True, clients=1, shards=1, memory="2GiB", log_size="256MiB")
for table in cluster.ips, cluster.inside:
    table["keeper-2"] = table.pop("client-0")
cluster.keepers = ["keeper-0"] if CONTROL else [*cluster.keepers, "keeper-2"]


def limit_links(rate):
    for keeper in cluster.keepers:
        for where, device in ((), keeper), (cluster.inside[keeper], "eth0"):
            rule = f"tc qdisc replace dev {device} root tbf rate {rate} burst 64k latency 200ms"
            subprocess.run([*where, *rule.split()], check=True)


with cluster:
    limit_links("100mbit")
    cluster.run("tune", fold_paused=1).check_returncode()
    assert set(census(cluster, "put", "k", 3750, 20_000)) == {"="}
    store = Resp(cluster.gateway(timeout_ms=300))
    time.sleep(5)
    home = cluster.node_at(cluster.home())
    if "--stall" in sys.argv:
        limit_links("10mbit")
    if "--with-keeper" in sys.argv:
        cluster.kill(cluster.status()["shards"][0]["keeper"].partition("#")[0])
    cluster.kill(home)
    start = time.monotonic()
    if "--stall" in sys.argv:
        time.sleep(0.5)
        limit_links("100mbit")
    if "--pause" in sys.argv:
        for wait, number in (5, signal.SIGSTOP), (1.5, signal.SIGCONT):
            time.sleep(wait)
            for server in cluster.servers:
                cluster.processes[server].send_signal(number)
    until(lambda: store("SET", "probe", 1) == "OK", 60, "service")
    waited = time.monotonic() - start
    for keeper in cluster.keepers:
        for line in open(cluster.dir / f"{keeper}.log"):
            if "failover" in line or "leaves" in line:
                print(keeper, line[11:].strip())
verdict(waited < 10, f"service {waited:.1f} s after the home's death")
