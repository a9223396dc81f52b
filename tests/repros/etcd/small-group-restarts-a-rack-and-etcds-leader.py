#!/usr/bin/env python3
"""A 1+1 group in two racks needs no operator when a rack restarts at once together with etcd's leader.

Its servers are back, empty, while etcd still holds its election. Before that, each member of etcd is stopped
in turn, and the group must stay whole meanwhile. In the control the leader keeps running.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, isolate, until, verdict
from lib.racked import Racked


def is_leader(node):
    words = ["etcdctl", "--endpoints", cluster.ips[node] + ":2379", "endpoint", "status", "-w", "json"]
    status = json.loads(subprocess.check_output(words))[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


isolate()
with Racked(racks="aabb", voters=1, code="1+1", shards=4, etcds=3, memory="1GiB") as cluster:
    cluster.run("put", "gold", "40").check_returncode()
    stayed_whole = True
    for member in cluster.etcds:
        cluster.kill(member)
        time.sleep(12)
        stayed_whole &= (
            cluster.status()["whole"] and cluster.tell("ok-to-stop", cluster.addresses["memd-0"]) == 0
        )
        cluster.boot(member)
        time.sleep(12)
    until_puts_work = cluster.prober()
    assert until_puts_work(10) is not None
    nodes = cluster.in_rack("a") + ["keeper-0"] + ([] if CONTROL else list(filter(is_leader, cluster.etcds)))
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)
    waited = until_puts_work(20)
    gold = cluster.run("get", "gold").stdout
    if waited is not None:
        until(lambda: cluster.status()["whole"], 30, "whole")
verdict(
    stayed_whole and waited is not None and waited < 10 and gold == b"40",
    f"whole without a member: {stayed_whole}; service: {waited and round(waited, 1)} s; get: {gold}",
)
