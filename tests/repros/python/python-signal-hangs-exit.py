#!/usr/bin/env python3
"""A Python program whose updates were ended by a signal's exception, as a time limit or Ctrl-C raises, can
still exit.

Promise L30, and docs/python.md: such a write is unknown, and nothing else follows.

Three processes update one key for 20 s, each update under an alarm that raises within 8 ms. Then they return.
In the control there is no alarm.

On 880e6df the caller's thread ran ThreadPoolExecutor.submit,
Thread.start and Future.add_done_callback, which take locks in Python code. An exception there leaves a lock
held, the executor's thread waits for it for ever, and the interpreter waits for that thread.
"""

import subprocess
import sys
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()

WORKER = """
import faulthandler, random, signal, sys, time, tessera

class TimeIsUp(Exception): pass
def on_alarm(*_):
    if armed:
        raise TimeIsUp
def add(item):
    time.sleep(0.0002)
    return b"%d" % (int(item.value if item else 0) + 1)

signal.signal(signal.SIGALRM, on_alarm)
faulthandler.register(signal.SIGUSR1, sys.stdout)
client, end = tessera.Client(), time.monotonic() + 20
while time.monotonic() < end:
    try:
        try:
            armed = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(5e-4, 8e-3) if sys.argv[1] == "alarm" else 0)
            client.update("gold", add)
        finally:
            armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
    except Exception:
        pass
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    mode = "none" if CONTROL else "alarm"
    workers = [cluster.spawn(sys.executable, "-c", WORKER, mode, stderr=subprocess.DEVNULL) for _ in range(3)]
    end = time.monotonic() + 45
    while (hung := [worker for worker in workers if worker.poll() is None]) and time.monotonic() < end:
        time.sleep(0.2)
    if any(worker.returncode for worker in workers):
        sys.exit(f"the workers ended with {[worker.returncode for worker in workers]}")
    for worker in hung:
        worker.send_signal(10), time.sleep(0.3)  # It prints its threads' stacks.
verdict(not hung, f"{len(hung)} of {len(workers)} programs had not exited 25 s after their last update")
