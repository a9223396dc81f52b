#!/usr/bin/env python3
"""A 2+2 group of four servers fails over when half of it loses power together with etcd's leader.

Each member of etcd has been restarted before. The control leaves etcd alone.
"""

import json
import time
import urllib.request

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(servers=4, voters=1, code="2+2", shards=2, etcds=3, memory="1GiB", apart=True) as cluster:

    def leads(etcd):
        with urllib.request.urlopen(f"http://{cluster.ips[etcd]}:2379/v3/maintenance/status", b"{}") as reply:
            status = json.load(reply)
        return status.get("leader") == status["header"]["member_id"]

    cluster.run("put", "gold", 40).check_returncode()
    for etcd in [] if CONTROL else cluster.etcds:
        cluster.kill(etcd), cluster.boot(etcd), time.sleep(10)
    cluster.run("wait", timeout_s=20).check_returncode()
    shard = cluster.status()["shards"][0]
    half = [cluster.node_at(address) for address in (shard["home"], shard["standbys"][0])]
    dark = half + ([] if CONTROL else [etcd for etcd in cluster.etcds if leads(etcd)])
    cluster.cut(dark, [node for node in cluster.ips if node not in dark])
    cluster.kill(*dark)
    start = time.monotonic()
    for key in range(8):
        until(lambda: cluster.run("put", f"key{key}", 1).returncode == 0, 30, "a put works")
    waited = time.monotonic() - start
    gold = cluster.run("get", "gold").stdout
verdict(waited < 10 and gold == b"40", f"puts worked after {waited:.1f} s, and the get gave {gold}")
