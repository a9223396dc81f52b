#!/usr/bin/env python3
"""A Python update of a busy key gets its turn although its function updates another busy key.

An inner update that has to wait in line takes the first connection, so the outer one gives up its place. In
the control the function increments the other key.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
RIVAL = """
import time, tessera
client = tessera.Client()
while True:
    client.increment("gold", 1), client.increment("stock", 1), time.sleep(0.005)
"""
WORKER = """
import os, sys, time, tessera
client = tessera.Client(timeout=4)
def take(item):
    time.sleep(0.02)
    return b"%d" % (int(item.value) - 1)
def buy(item):
    client.increment("stock", -1) if sys.argv[1] == "True" else client.update("stock", take)
    return take(item)
while client.get("stock") is None:
    time.sleep(0.01)
applied = 0
for _ in range(3):
    try:
        applied += bool(client.update("gold", buy))
    except tessera.Error:
        pass
print(applied, flush=True), os._exit(0)
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(PYTHONPATH=str(CHECKOUT / "python"), LD_LIBRARY_PATH=str(BIN.parent / "lib"))
    cluster.spawn(sys.executable, "-B", "-c", RIVAL)
    applied = cluster.output(sys.executable, "-B", "-c", WORKER, CONTROL)
verdict(applied == 3, f"{applied} of 3 updates were applied")
