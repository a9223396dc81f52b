#!/usr/bin/env python3
# Marks: test
"""An exception from a signal handler, as Ctrl-C or a time limit raises, ends Python's update(), and is
never turned into an answer.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

WORKER = """
import collections, json, random, signal, sys, tessera

class TimeIsUp(Exception): pass
def on_alarm(*_):
    global raised
    if armed:
        raised = True
        raise TimeIsUp

signal.signal(signal.SIGALRM, on_alarm)
sys.unraisablehook = lambda _: None
client, seen = tessera.Client(), collections.Counter()
for n in range(2000):
    key, raised = f"gold:{n}", False
    client.put(key, "100")
    try:
        armed = True
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 4e-4) if sys.argv[1] == "alarm" else 0)
        write = client.update(key, lambda item: b"%d" % (int(item.value) + 1))
        armed = False
        signal.setitimer(signal.ITIMER_REAL, 0)
    except TimeIsUp:
        armed = False
        seen["raised"] += 1
        continue
    if raised:
        value = client.get(key)
        seen["swallowed"] += 1
        seen[f"said {'applied' if write else 'not applied'}, and 100 + 1 is {value and value.decode()}"] += 1
print(json.dumps(seen))
"""
with Cluster(memory="256MiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    seen = cluster.output(sys.executable, "-c", WORKER, "none" if CONTROL else "alarm")
print(seen)
swallowed = seen.get("swallowed", 0)
verdict(not swallowed, f"{swallowed} of {swallowed + seen.get('raised', 0)} exceptions were swallowed")
