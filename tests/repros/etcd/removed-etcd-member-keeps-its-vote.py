#!/usr/bin/env python3
"""A 1+1 group in two racks survives the loss of one, also after a member of etcd has been replaced.

etcd has four members, as between `member add` and `member remove`. The old one is removed, and the keepers
are restarted with a file that names the three. Later rack a dies, with one member. In the control etcd has
had three members all along.
"""

import json
import time
import urllib.request

from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import summary
from lib.racked import Racked


def call(path, **body):
    url = f"http://{cluster.ips['etcd-1']}:2379/v3/cluster/member/{path}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(url, json.dumps(body).encode()))


isolate()
with Racked(
    racks="aabb", voters=1, code="1+1", shards=2, etcds=3 if CONTROL else 4, memory="1GiB"
) as cluster:
    until(lambda: cluster.status()["whole"], 20, "whole")
    time.sleep(6)
    if not CONTROL:
        old = next(member["ID"] for member in call("list")["members"] if member["name"] == "etcd-3")
        until(lambda: call("remove", ID=old), 20, "the member is removed")
        cluster.kill("etcd-3")
        file = cluster.dir / "cluster.toml"
        file.write_text(file.read_text().replace(f', "{cluster.ips["etcd-3"]}:2379"', ""))
    for keeper in cluster.keepers:
        cluster.kill(keeper), cluster.boot(keeper), time.sleep(4)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    time.sleep(10)
    print(summary(cluster, 6))
    cluster.kill("etcd-0", *cluster.in_rack("a"))
    waited = until_puts_work(30)
    print(summary(cluster, 6))
verdict(
    waited is not None and waited < 10,
    ("no service 30" if waited is None else f"service {waited:.1f}") + " s after the loss of a rack",
)
