#!/usr/bin/env python3
"""An update whose function uses its client gets its turn at a busy key.

docs/python.md: the function "may use the client". Since 99f6bff the update gives up its place in line each
time that its function writes, and each time that it takes 0.1 s while any other thread uses the client, even
only to read. It then never ends on a key that others write more often than the function takes.
In the control the function does not write, and no other thread uses the client.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
RIVAL = """
import time, tessera
client = tessera.Client()
while True:
    client.increment("gold", 1), time.sleep(0.005)
"""
WORKER = """
import json, os, sys, threading, time, tessera
client, case, fault = tessera.Client(timeout=4), sys.argv[1], sys.argv[2] == "False"
def read():
    while True:
        client.get("price")
def buy(item):
    if case == "writes" and fault:
        client.put("audit", "tried")
    time.sleep(0.02 if case == "writes" else 0.15)
    return b"%d" % (int(item.value) - 1)
while client.get("gold") is None:
    time.sleep(0.01)
for _ in range(3 * (case == "readers" and fault)):
    threading.Thread(target=read, daemon=True).start()
applied = 0
for _ in range(3):
    try:
        applied += bool(client.update("gold", buy))
    except tessera.Error:
        pass
print(applied, flush=True), os._exit(0)
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    cluster.spawn(sys.executable, "-c", RIVAL)
    got = {
        case: cluster.output(sys.executable, "-c", WORKER, case, CONTROL) for case in ("writes", "readers")
    }
verdict(set(got.values()) == {3}, f"of 3 updates in each case, these were applied: {got}")
