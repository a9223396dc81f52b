#!/usr/bin/env python3
"""After a signal has ended an update that waits in line, "the client's next call first waits for the request
to end" (docs/python.md). So a get then tells whether the update was applied.

Since 99f6bff a get goes through a spare connection while Connection.parked is set, and that lasts until the
update's thread has woken with the function's answer. The get returns the old value, and the update is
applied afterwards. In the control the next call is a put of another key, which does wait.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
WORKER = """
import random, signal, sys, time, tessera
client, rival = tessera.Client(), tessera.Client()
class TimeIsUp(Exception):
    pass
def alarm(*_):
    raise TimeIsUp
def buy(item):
    global runs
    if (runs := runs + 1) <= 3:
        rival.put("sword", "for sale")
    else:
        client.get("price")
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-4))
    return b"bought"
signal.signal(signal.SIGALRM, alarm)
late, ended, end = 0, 0, time.monotonic() + 20
while late < 20 and time.monotonic() < end:
    runs = 0
    try:
        client.update("sword", buy), time.sleep(1)
    except TimeIsUp:
        if sys.argv[1] == "True":
            client.put("other", "x")
        first = client.get("sword")
        client.put("other", "x")
        ended, late = ended + 1, late + (client.get("sword") != first)
print([late, ended])
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    late, ended = cluster.output(sys.executable, "-c", WORKER, CONTROL)
assert ended
verdict(not late, f"{late} of {ended} interrupted updates were applied after the next get had not seen them")
