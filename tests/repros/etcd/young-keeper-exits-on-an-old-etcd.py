#!/usr/bin/env python3
"""Keepers that have only just met their cluster stay with it when etcd goes back to a copy from before it.

As old-etcd-from-before-create, but etcd fails as soon as they follow the new cluster. The control
waits 3 s first.
"""

import http.client
import os
import shutil
import signal
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict


def is_healthy(keeper):
    endpoint = http.client.HTTPConnection(cluster.ips[keeper], 7101, timeout=5)
    endpoint.request("GET", "/health")
    return endpoint.getresponse().status == 200


isolate()
with ByHand(shards=2) as cluster:
    etcd, copy = cluster.dir / "etcd-0", cluster.dir / "copy"
    os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
    shutil.copytree(etcd, copy)
    cluster.kill(*(nodes := cluster.servers + cluster.etcds + cluster.keepers))
    shutil.rmtree(etcd)
    for node in nodes:
        cluster.boot(node)
    until(lambda: cluster.run("create", shards=2).returncode == 0, 20, "create")
    until(lambda: all(map(is_healthy, cluster.keepers)), 20, "the keepers follow the new cluster")
    time.sleep(3 if CONTROL else 0)
    cluster.kill("etcd-0")
    shutil.rmtree(etcd), copy.rename(etcd)
    cluster.boot("etcd-0")
    time.sleep(8)
    ended = sum(cluster.processes[keeper].poll() is not None for keeper in cluster.keepers)
verdict(not ended, f"{ended} of 2 keepers exited")
