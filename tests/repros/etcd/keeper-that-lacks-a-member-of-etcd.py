#!/usr/bin/env python3
"""A 1+1 group in two racks that status calls whole survives the loss of one, also if its keepers cannot use
one member of etcd.

The keepers were started before the third member was put into the file. A firewall between them and that
member does the same. Rack a dies with the first member, and the other two keep running. In the control the
keepers have been restarted since.
"""

import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked


class Stale(Racked):
    def boot(self, node, members=None):
        file = self.dir / "cluster.toml"
        text = file.read_text()
        if node in self.keepers and not CONTROL:
            file.write_text(text.replace(f', "{self.ips["etcd-2"]}:2379"', ""))
        super().boot(node, members)
        time.sleep(0.5 if node in self.keepers else 0)
        file.write_text(text)


isolate()
with Stale(racks="aabb", voters=1, code="1+1", shards=2, etcds=3, memory="1GiB") as cluster:
    until(lambda: cluster.status()["whole"], 20, "whole")
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    time.sleep(7)
    print(summary(cluster, 6))
    cluster.kill("etcd-0", *cluster.in_rack("a"))
    waited = until_puts_work(20)
    if waited is None:
        cluster.tell("recover-etcd", force=True)
        print("after that,", "no service" if until_puts_work(10) is None else "service")
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 20" if waited is None else f"service {waited:.1f}") + " s after the loss of a rack",
)
