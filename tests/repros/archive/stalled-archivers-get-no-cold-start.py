#!/usr/bin/env python3
"""A power cut that follows a successful sync needs no operator, also if the archivers had stalled shortly
before.

Both archivers are paused for 2 s beside a writer. A purchase is then synced, and the power is cut a second
later. The control pauses nothing.
"""

import signal
import time

from lib.archived import ARCHIVERS, Archived
from lib.gateway import pause
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("inv:")
    store = Resp(cluster.gateway(timeout_ms=10_000))
    time.sleep(2)
    if not CONTROL:
        pause(*(cluster.processes[node].pid for node in ARCHIVERS))
    for n in range(40):
        store("SET", f"inv:{n}", "shield"), time.sleep(0.05)
    for node in ARCHIVERS:
        cluster.processes[node].send_signal(signal.SIGCONT)
    assert store.all([("MSET", "inv:ann{@0}", "sword", "inv:bo{@1}", "gold"), ("WAITAOF", 1, 0, 10_000)])[
        1
    ] == [1, 1]
    time.sleep(1)
    cluster.cut_power()
    cluster.await_log("serves again", "fallen behind")
    time.sleep(3)
    log = (cluster.dir / "archivers.log").read_text()
    if needs_operator := "serves again" not in log:
        cluster.accept_loss()
        cluster.must(
            "restore", "--finish", "--without-backup", *(f"--archive={a}" for a in ARCHIVERS.values())
        )
    value = Resp(cluster.gateway(timeout_ms=10_000))("GET", "inv:ann{@0}")
verdict(
    not needs_operator and value == b"sword",
    f"an operator was needed: {needs_operator}; the purchase is {value}",
)
