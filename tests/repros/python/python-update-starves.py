#!/usr/bin/env python3
"""Python's update of a key ends before its deadline while other clients keep writing that key.

Promise: C14. No server fails. Four C++ clients increment a counter, and a Python client adds to it with an
update whose function takes 5 ms. The control has no other writers.

An update that only reads, calls the function and writes on a condition holds no claim meanwhile, so it never
gets a turn.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, until, verdict

isolate()
WRITER = r"""
#include <tessera/tessera.hpp>
int main() {
  for (tessera::Client client;;) (void)client.increment("gold");
}
"""
UPDATER = """
import json, time, tessera

def add(item):
    time.sleep(0.005)
    return b"%d" % (int(item.value) + 1)

client, failed = tessera.Client(timeout=5), 0
for _ in range(3):
    try:
        client.update("gold", add)
    except tessera.Error:
        failed += 1
print(failed)
"""

with Cluster(memory="256MiB") as cluster:
    cluster.env.update(PYTHONPATH=str(CHECKOUT / "python"), LD_LIBRARY_PATH=str(BIN.parent / "lib"))
    cluster.run("put", "gold", 0).check_returncode()
    for _ in range(0 if CONTROL else 4):
        cluster.spawn(cluster.build(WRITER))
    until(lambda: CONTROL or cluster.run("get", "gold").stdout != b"0", 10, "the writers have begun")
    failed = cluster.output(sys.executable, "-B", "-c", UPDATER)
verdict(not failed, f"{failed} of 3 updates reached their deadline of 5 s")
