#!/usr/bin/env python3
"""A contended Python update works, or raises tessera.Error, where no thread can be started.

docs/python.md: "Any other failure raises tessera.Error". A container's limit on processes has this effect.
The script uses a limit on the address space that leaves no room for a thread's stack.

python/tessera/_in_line.py:57 lets the RuntimeError of start_new_thread out. Before c7c591f it was caught,
and the update went on without waiting in line.

In the control the update has only two conflicts.
"""

import subprocess
import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()

WORKER = """
import resource, sys, tessera
client, rival, conflicts = tessera.Client(), tessera.Client(), iter(range(int(sys.argv[1])))
def add(item):
    if next(conflicts, None) is not None:
        rival.increment("gold", 1)
    return b"%d" % (int(item.value) + 100)
def save():
    try:
        print("saved" if client.update("gold", add) else "refused")
    except Exception as error:
        print(repr(error))
client.put("gold", b"0"), rival.increment("gold", 1)
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + (6 << 20), -1))
save()
"""
with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    words = [sys.executable, "-c", WORKER, 2 if CONTROL else 3]
    worker = cluster.spawn(*words, stdout=subprocess.PIPE, text=True)
    said = worker.communicate()[0].strip()
if said != "saved" and "RuntimeError" not in said:
    sys.exit(f"the program said {said!r}")
verdict(said == "saved", f"the update ended with: {said}")
