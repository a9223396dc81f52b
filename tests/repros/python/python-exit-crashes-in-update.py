#!/usr/bin/env python3
"""A Python program exits cleanly while its daemon threads are updating a contended key.

This is python-exit-aborts again. Many short programs of Debian's Python each start five daemon threads that
update one key, and return. None may die of a signal.

UpdateInLine.run (python/tessera/_in_line.py:57) starts a thread even while the interpreter exits, and the
atexit handler waits only for threads that have already begun to run. In Python 3.11, one that first runs
after finalization dies in _PyThreadState_SetCurrent. It takes a busy machine, and up to 1 exit in 30.

In the control each thread has a key of its own, so that no update waits in line.
"""

import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()

WORKER = """
import os, random, sys, threading, time, tessera
def add(item):
    time.sleep(0.0003)
    return b"%d" % (int(item.value if item else 0) + 1)
def work(key):
    client = tessera.Client()
    while True:
        client.update(key, add)
shared = tessera.Client()
for n in range(5):
    threading.Thread(target=work, args=[sys.argv[1] or f"{os.getpid()}:{n}"], daemon=True).start()
time.sleep(random.uniform(0.05, 0.1))
"""


def run_programs(_):
    words = [os.environ.get("PYTHON", "/usr/bin/python3"), "-c", WORKER, "" if CONTROL else "gold"]
    codes, end = Counter(), time.monotonic() + 35
    while time.monotonic() < end:
        codes[subprocess.run(words, env=cluster.env, stderr=subprocess.DEVNULL, timeout=30).returncode] += 1
    return codes


with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    codes = sum(ThreadPoolExecutor(8).map(run_programs, range(8)), Counter())
assert codes[0]
verdict(min(codes) >= 0, f"exit codes, and how many programs had each: {dict(codes)}")
