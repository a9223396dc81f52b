#!/usr/bin/env python3
"""If keepers cannot reach each member of etcd, `status`, `can_lose` and `ok-to-stop` all say so.

Both keepers of a 1+1 group lose their route to the third member. With `--file`, one of them was instead
started before that member was put into the file. Then rack a dies with the first member. In the control both
keepers reach all three, and nothing may warn.
"""

import sys
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked

FIREWALL = "--file" not in sys.argv


class Stale(Racked):
    def boot(self, node, members=None):
        file = self.dir / "cluster.toml"
        text = file.read_text()
        if node == "keeper-0" and not CONTROL and not FIREWALL:
            file.write_text(text.replace(f', "{self.ips["etcd-2"]}:2379"', ""))
        super().boot(node, members)
        time.sleep(0.5 if node in self.keepers else 0)
        file.write_text(text)


isolate()
with Stale(racks="aabb", code="1+1", shards=2, etcds=3, memory="1GiB", apart=FIREWALL) as cluster:
    until(lambda: cluster.status()["whole"], 20, "whole")
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    if FIREWALL and not CONTROL:
        cluster.cut(cluster.keepers, ["etcd-2"])
    time.sleep(12)
    before = cluster.run("status").stdout.decode()
    print(summary(cluster, 4))
    can_lose = cluster.status()["can_lose"]
    allowed = cluster.tell("ok-to-stop", cluster.addresses["memd-0"]) == 0
    cluster.kill("etcd-0", *cluster.in_rack("a"))
    waited = until_puts_work(20)
    print(summary(cluster, 6))
warned = "every member" in before and not allowed and can_lose == 0
verdict(
    (warned and not CONTROL) or (allowed and can_lose == 1 and waited is not None and waited < 10),
    ("warned; " if warned else "no warning; ")
    + ("no service 20" if waited is None else f"service {waited:.1f}")
    + " s after the loss of a rack",
)
