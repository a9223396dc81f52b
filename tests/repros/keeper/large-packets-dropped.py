#!/usr/bin/env python3
"""A home whose switch port starts to drop jumbo frames, and passes small ones, is failed over like a
silent one, within 10 s.

In the control its port drops everything. It needs `nft`. On 7f6d071, the probe of
src/upkeep/prober.cpp:25 is a few bytes, and src/upkeep/tenure.cpp:302 forgets a server's failures at
each new handshake.
"""

import subprocess
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, Resp, isolate, until, value_of, verdict


class Jumbo(ByHand):
    def plug(self, node):
        super().plug(node)
        ip(f"link set {node} mtu 9000"), ip("link set eth0 mtu 9000", inside=self.inside[node])


isolate()
with Jumbo(servers=7, apart=True) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=1000))

    def failing():
        return sum(
            reply != "OK"
            for reply in store.all(("SET", f"player:{n}", value_of("player", n, 1200)) for n in range(100))
        )

    until(lambda: not failing(), 5, "puts work at first")
    home = cluster.node_at(cluster.home())
    for inside, end in ((), "saddr"), (cluster.inside[home], "daddr"):
        subprocess.run(
            [*inside, "nft", "-f", "-"],
            text=True,
            check=True,
            input=f"""table ip port {{
            chain arriving {{ type filter hook prerouting priority 0;
                ip {end} {cluster.ips[home]} ip length > {0 if CONTROL else 1500} drop; }}
        }}""",
        )
    start = time.monotonic()
    while (failed := failing()) and time.monotonic() - start < 30:
        pass
    took = time.monotonic() - start
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    failovers = sum(
        (cluster.dir / f"{keeper}.log").read_text().count("failover to epoch") for keeper in cluster.keepers
    )
verdict(
    not failed and took <= 10,
    f"{failed} of 100 puts fail after {took:.1f} s, and the keepers have made {failovers} failovers",
)
