#!/usr/bin/env python3
"""Keepers keep the last address of etcd's name while the name service is down, so a dead home is failed over.

The name service has been down for a minute, and then etcd restarts at the same address. The name's first
address refuses connections. In the control the name stays known.
"""

import socket
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, shadow, verdict

isolate()
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.53", 53))
shadow("/etc/resolv.conf", "nameserver 127.0.0.53\n")
shadow("/etc/host.conf", "multi on\n")


class Named(ByHand):
    def boot(self, node: str) -> None:
        config = self.dir / "cluster.toml"
        if (address := f'"{self.ips["etcd-0"]}:2379"') in (text := config.read_text()):
            config.write_text(text.replace(address, '"etcd.test:2379"'))
        super().boot(node)


cluster = Named()
hosts = shadow("/etc/hosts", f"127.0.0.1 localhost etcd.test\n{cluster.ips['etcd-0']} etcd.test\n")
with cluster:
    if not CONTROL:
        hosts.write_text("127.0.0.1 localhost\n")
    time.sleep(62)
    cluster.kill("etcd-0")
    cluster.boot("etcd-0")
    time.sleep(6)
    seconds = cluster.failover_seconds(25)
verdict(
    seconds is not None and seconds <= 10,
    f"{'no service 25' if seconds is None else f'service {seconds:.1f}'} s after the home's death",
)
