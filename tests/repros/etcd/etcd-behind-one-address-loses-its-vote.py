#!/usr/bin/env python3
"""A 1+1 group in two racks survives the loss of one, also if etcd's three members are reached by one address.

That address is a TCP proxy that lets /metrics through, and uses the first member that is up, as a floating
address or HAProxy's `backup` does. No member restarts. Rack a dies, and the first member and one keeper with
it. In the control the proxy stays, but the file names the three members.
"""

import contextlib
import re
import socket
import threading
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def proxy(listener, hosts):
    while True:
        near = listener.accept()[0]
        for host in hosts:
            with contextlib.suppress(OSError):
                far = socket.create_connection((host, 2379))
                for pair in (near, far), (far, near):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=pair, daemon=True).start()
                break


class Proxied(Racked):
    def boot(self, node, members=None):
        if node == "keeper-0":
            until(lambda: socket.create_connection((self.ips["etcd-0"], 2379)), 10, "etcd listens")
            args = socket.create_server(("127.0.0.1", 23790)), [self.ips[e] for e in self.etcds]
            threading.Thread(target=proxy, args=args, daemon=True).start()
            file = self.dir / "cluster.toml"
            if not CONTROL:
                file.write_text(re.sub(r"etcd = .*", 'etcd = ["127.0.0.1:23790"]', file.read_text()))
        super().boot(node, members)


isolate()
with Proxied(racks="aabb", voters=1, code="1+1", shards=4, etcds=3, memory="1GiB") as cluster:
    until(lambda: cluster.status()["whole"], 20, "whole")
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    time.sleep(12)
    print(summary(cluster, 6))
    cluster.kill("etcd-0", "keeper-0", *cluster.in_rack("a"))
    waited = until_puts_work(30)
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 30" if waited is None else f"service {waited:.1f}") + " s after the loss of a rack",
)
