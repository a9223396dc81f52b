#!/usr/bin/env python3
"""Python's multi_put of 14,000 small values succeeds on a healthy, idle cluster, also while other threads
of the program compute.

Promise: C48 (accepted writes end in time), C13, L29. Trigger: eight threads that never touch the client
run Python code. No server fails, and the timeout is the default. The control has no such threads.
Cause: python/tessera/_session.py:77-84 submits up to 14,336 writes before its first poll, and each
write's deadline counts from its submit (src/store/store.cpp:147). Every submit gives up the
interpreter's lock (ctypes.CDLL, _abi.py:105), and may wait several switch intervals to get it back. So
the first writes are past their deadline before a byte has been sent, and the error blames the servers.
"""

import sys
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

PROGRAM = """
import json, sys, threading, time, tessera

client, over, latest = tessera.Client(), False, time.monotonic() + 15
def simulate():
    while not over and time.monotonic() < latest:
        sum(range(1000))
threads = [threading.Thread(target=simulate) for _ in range(int(sys.argv[1]))]
for thread in threads:
    thread.start()

pairs, start, error = [(f"player:{sys.argv[2]}:{n}", "gold 100") for n in range(14000)], time.monotonic(), ""
try:
    client.multi_put(pairs)
except tessera.Error as raised:
    error = f"{type(raised).__name__}: {raised}"
seconds, over = time.monotonic() - start, True
for thread in threads:
    thread.join()
print(json.dumps([error, seconds, client.multi_get(key for key, _ in pairs).count(None)]))
"""
with Cluster(memory="256MiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    began = time.monotonic()
    for attempt in range(20):  # How often the lock changes hands is up to the scheduler.
        error, seconds, missing = cluster.output(sys.executable, "-c", PROGRAM, 0 if CONTROL else 8, attempt)
        if error or time.monotonic() - began > 45:
            break
verdict(
    not error and not missing,
    f"after {seconds:.1f} s: {error or 'no error'}; {missing} of 14000 keys are missing",
)
