#!/usr/bin/env python3
"""A Python program that ends while a daemon thread is in Client.update exits with its own status, as it
does when that thread is in put.

Promise: L29 (threads may share a client); python/tessera/_session.py:40 provides for a daemon thread
that is still inside a call at exit. Trigger: a background thread with daemon=True calls update in a
loop, and the main thread returns. No server fails. Cause: the library calls the update function through
ctypes (python/tessera/_client.py:120, src/store/plan.cpp:176). Once the interpreter is finalizing,
CPython ends such a thread with pthread_exit. That unwinds into a coroutine, whose catch-all
(src/base/task.h:17) makes glibc abort the process: "FATAL: exception not rethrown". Files that the
program had not yet flushed are lost with it.
"""

import subprocess
import sys
from collections import Counter

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

RUNS = 60
PROGRAM = """
import sys, threading, time, tessera

client = tessera.Client()
def heartbeat():
    while True:
        if sys.argv[1] == "update":
            client.update("beats", lambda item: b"%d" % (int(item.value) + 1 if item else 1))
        else:
            client.increment("beats")
threading.Thread(target=heartbeat, daemon=True).start()

receipts = open(sys.argv[2], "w")
receipts.write("order-1 paid")
time.sleep(0.05)
"""
with Cluster(memory="256MiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    ends = Counter()
    for _ in range(RUNS):
        run = subprocess.run(
            [
                "sh",
                "-c",
                'ulimit -c 0; exec "$@"',
                "sh",
                sys.executable,
                "-c",
                PROGRAM,
                "increment" if CONTROL else "update",
                cluster.dir / "receipts",
            ],
            env=cluster.env,
            capture_output=True,
            text=True,
            timeout=30,
        )
        ends[run.returncode, run.stderr.strip()[-60:]] += 1
print(dict(ends))
bad = sum(count for (code, _), count in ends.items() if code)
verdict(not bad, f"{bad} of {RUNS} runs ended by a signal or with a status other than 0")
