#!/usr/bin/env python3
"""Servers that were given up serve nobody when they return, also if they are a whole group.

One of two groups is cut off with its memory. The operator follows the runbook's TesseraDataUnreadable, with
`--switched-off`. After `remove-server` the switch is repaired. The file lists all the new servers, and
still the old ones, which are their own quorum and may answer a new client first. The control restarts them
first.
"""

import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

isolate()
KEYS = [f"player:{n}" for n in range(40)]
with ByHand(servers=4, code="2+1", shards=2, apart=True) as cluster:
    cluster.has_backup = True
    config = cluster.dir / "cluster.toml"

    def add(group, **flags):
        new = [cluster.extra_server(listen="10.88.5.1:0")[1] for _ in range(4)]
        must(cluster, "add-server", *new, group=group, **flags)
        config.write_text(config.read_text() + "".join(f'[[server]]\naddress = "{a}"\n' for a in new))

    add(1, timeout_s=30)
    for key in KEYS:
        must(cluster, "put", key, "old")
    must(cluster, "backup", cluster.dir / "backup")
    time.sleep(3)
    silent, addresses = cluster.servers, cluster.addresses.values()
    ip(*(f"link set {node} down" for node in silent))
    time.sleep(3)
    add(0, no_wait=True)
    must(cluster, "accept-loss", yes=True, switched_off=True, timeout_s=30)
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True)
    must(cluster, "wait", timeout_s=30)
    must(cluster, "remove-server", *addresses)
    for key in KEYS:
        must(cluster, "put", key, "new")

    if CONTROL:
        cluster.kill(*silent)
        for node in silent:
            cluster.boot(node)
    ip(*(f"link set {node} up" for node in silent))
    time.sleep(10)
    stale = sum(cluster.run("get", key).stdout.strip() == b"old" for key in KEYS)
    acknowledged = [key for key in KEYS if cluster.run("put", key, "newest").returncode == 0]
    cluster.kill(*silent)
    lost = sum(must(cluster, "get", key) != "newest" for key in acknowledged)
verdict(
    not stale and not lost,
    f"{stale} of {len(KEYS)} gets gave an old value,"
    f" and {lost} of {len(acknowledged)} acknowledged puts are lost",
)
