#!/usr/bin/env python3
"""A running 1+1 group of 0.3.1 in two racks gets its voter by the changelog's steps, and outlives a rack.

A gateway of 0.3.1 counts throughout, and no request may fail until the rack dies. On the way the keepers roll
back once. With `--late` the keepers roll before the voter is added, and status must name the step meanwhile.
"""

import sys
import threading
import time
from pathlib import Path

from lib import harness
from lib.earlier import programs_of
from lib.harness import Resp, isolate, until, verdict
from lib.membership import must
from lib.racked import Racked
from lib.upgrade import install, restart

new, old = harness.BIN, programs_of("2aa71e1", "TESSERA_THIRD_RELEASE_BIN")
isolate()
harness.BIN, late = old, "--late" in sys.argv
with Racked(racks="aabb", code="1+1", shards=4, memory="1GiB", spares=1) as cluster:
    store, replies, counting = Resp(cluster.gateway(threads=1)), [], True

    def count() -> None:
        while counting:
            replies.append(store("INCR", f"gold{len(replies) % 16}"))
            time.sleep(0.002)

    def roll_keepers(programs: Path) -> None:
        install(cluster, programs)
        for keeper in cluster.keepers:
            restart(cluster, keeper)
            time.sleep(3)

    (counter := threading.Thread(target=count, daemon=True)).start()
    if late:
        roll_keepers(new)
        if b"add-server --voter" not in cluster.run("status").stdout or cluster.status()["whole"]:
            verdict(False, "status does not say that the group lacks a voter")
    install(cluster, new)
    cluster.boot(cluster.spares[0])
    step = {"voter": cluster.addresses[cluster.spares[0]], "rack": "c", "no_wait": True}
    until(lambda: cluster.run("add-server", **step).returncode == 0, 20, "the voter is added")
    for programs in new, old, new:
        roll_keepers(programs)
        must(cluster, "wait", timeout_s=30)
    counting = False
    counter.join()
    counted = replies == [n // 16 + 1 for n in range(len(replies))]

    until_puts_work = cluster.prober()
    cluster.kill(*cluster.in_rack(cluster.rack[cluster.node_at(cluster.home())]))
    waited = until_puts_work(30)
    kept = until(lambda: sum(int(store("GET", f"gold{n}")) for n in range(16)), 30, "the old gateway reads")
    held = next(server["allocated_bytes"] for server in cluster.status()["servers"] if server["voter"])
verdict(
    counted and waited is not None and kept == len(replies) and held == 0,
    f"{len(replies)} increments, all right: {counted}; {kept} are kept; the voter holds {held} bytes",
)
