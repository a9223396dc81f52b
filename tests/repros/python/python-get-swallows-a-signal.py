#!/usr/bin/env python3
"""A signal handler's exception, such as Ctrl-C's or sys.exit's, leaves the call that it interrupts.

Since 99f6bff each thread that reads while an update first waits in line opens a spare connection
(Session._connection). All but one are dropped at once, and closed by weakref.finalize, where Python ignores
exceptions. A program that is told to stop just then runs on. In the control the update never waits in line.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
WORKER = """
import random, signal, sys, threading, time, tessera
rival, conflicts = tessera.Client(), int(sys.argv[1])
def buy(item):
    global runs
    if (runs := runs + 1) <= conflicts:
        rival.increment("gold", 1)
    else:
        go.set(), time.sleep(0.05)
    return b"0"
def read():
    go.wait(), client.get("price")
def stop(*_):
    global handled
    handled = True
    sys.exit(0)
signal.signal(signal.SIGALRM, stop)
lost, rounds, end = 0, 0, time.monotonic() + 40
while lost < 3 and time.monotonic() < end:
    with tessera.Client() as client:
        runs, go, handled, rounds = 0, threading.Event(), False, rounds + 1
        threads = [threading.Thread(target=client.update, args=["gold", buy])]
        threads += [threading.Thread(target=read) for _ in range(3)]
        for thread in threads:
            thread.start()
        go.wait()
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.006))
            while not handled:
                client.get("price")
            lost += 1
        except SystemExit:
            pass
        for thread in threads:
            thread.join()
print([lost, rounds])
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    lost, rounds = cluster.output(sys.executable, "-c", WORKER, 2 if CONTROL else 3)
verdict(not lost, f"{lost} of {rounds} calls of sys.exit in a signal handler were ignored")
