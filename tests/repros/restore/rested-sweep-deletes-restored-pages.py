#!/usr/bin/env python3
"""A large list that was deleted by mistake and restored stays whole, however long the deleting program rests.

That program makes a few more calls, and then none for 25 hours, in which the list is restored in one part and
pushed to. A step of all servers' clocks stands in for those hours. In the control it rests for 23 hours.
"""

import struct
import time

from lib.harness import CONTROL, Refused, Resp, isolate_with_package, verdict
from lib.wrong_clock import SteppingMachines

KEY, ENTRIES = "history", 10_000


def serve(calls, pause):
    for _ in range(calls):
        program.get("anything"), time.sleep(pause)


tessera = isolate_with_package()
with SteppingMachines(wrong=[f"memd-{n}" for n in range(3)], groups="000") as cluster:
    store, backup = Resp(cluster.gateway(threads=1, timeout_ms=10_000)), cluster.dir / "monday.backup"
    store.all([("RPUSH", KEY, *["." * 1000] * 100)] * (ENTRIES // 100), depth=1)
    time.sleep(2)
    cluster.run("backup", backup).check_returncode()
    program = tessera.Client(cluster.dir / "cluster.toml")
    program.delete(KEY)
    serve(8, 0.2)
    cluster.run("restore", backup, "--keep-existing").check_returncode()
    assert store("RPUSH", KEY, "sword") == ENTRIES + 1
    with open(cluster.dir / "ahead", "r+b") as ahead:
        ahead.write(struct.pack("q", (23 if CONTROL else 25) * 3600))
    time.sleep(5)
    assert len(Resp(cluster.gateway(threads=1, timeout_ms=10_000))("LRANGE", KEY, 0, -1)) == ENTRIES + 1
    serve(500, 0.02)
    found = Resp(cluster.gateway(threads=1, timeout_ms=10_000))("LRANGE", KEY, 0, -1)
verdict(
    not isinstance(found, Refused), f"the list answers {found if isinstance(found, Refused) else len(found)}"
)
