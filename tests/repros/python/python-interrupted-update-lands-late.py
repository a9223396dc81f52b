#!/usr/bin/env python3
"""An update that a signal's exception has ended never takes effect after the same client's next write of the
key has been answered.

Promise 3, and docs/python.md: an interrupted write is unknown. Two rivals create and take a key (a lock,
or a mailbox). One client updates it under an alarm. When the alarm ends the update, it deletes the key and
reads it. It must not see the interrupted update's value.

After three conflicts the update runs on a connection of its own (python/tessera/_in_line.py), and the caller
leaves without waiting for it, so nothing orders the next write behind it.

In the control the alarm comes after the function's first run, and so on the client's own connection.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()

RIVAL = """
import tessera
client = tessera.Client()
while True:
    if client.create("lock", b"rival"):
        item = client.get_item("lock")
        if item and item.value == b"rival":
            client.delete("lock", if_version=item.version)
"""
WORKER = """
import json, random, signal, sys, time, tessera

class TimeIsUp(BaseException): pass
def on_alarm(*_):
    if armed:
        raise TimeIsUp
def take(item):
    time.sleep(0.0002)
    signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 2e-4) if next(runs) >= last else 0)
    return mine

signal.signal(signal.SIGALRM, on_alarm)
client, end, ended, late, n = tessera.Client(), time.monotonic() + 15, 0, 0, 0
while time.monotonic() < end:
    n += 1
    mine, runs, last = b"mine %d" % n, iter(range(999999)), int(sys.argv[1])
    try:
        try:
            armed = True
            client.update("lock", take)
        finally:
            armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
        client.delete("lock")
    except TimeIsUp:
        ended += 1
        client.delete("lock")
        late += any(client.get("lock") == mine for _ in range(10))
        client.delete("lock")
print(json.dumps([ended, late]))
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    for _ in range(2):
        cluster.spawn(sys.executable, "-c", RIVAL)
    ended, late = cluster.output(sys.executable, "-c", WORKER, 0 if CONTROL else 3)
if ended < 20:
    sys.exit(f"only {ended} updates were interrupted")
verdict(not late, f"{late} of {ended} interrupted updates took effect after the next delete was answered")
