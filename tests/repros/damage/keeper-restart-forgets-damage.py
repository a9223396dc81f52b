#!/usr/bin/env python3
"""Damage that a scrub found beyond repair stays in status, and accept-loss can give it up, also after the
keepers have been restarted.

Promises C18 (keepers hold no state), O23, O30 and O47. The same stripe is damaged on several servers,
and a scrub says so. The keepers are then restarted one by one, which the control leaves out. The
operator follows the runbook's TesseraDamageBeyondRepair.

On 7f6d071, `damaged` lives only in the keeper's memory (src/upkeep/segment_walk.cpp:44), and the next
keeper reports none (src/upkeep/chores.cpp:193, :204) until a client runs into a damaged record or a
scrub comes.
"""

import os
import signal
import sys
import time

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, Resp, isolate, value_of, verdict
from lib.membership import must, start_again

isolate()
EXTENT = 2 << 20
values = {f"player:{n}": value_of("player", n, 1200) for n in range(20_000)}


def piece(key):
    return values[key][600:632]


with Cluster(memory="256MiB", shards=1, silence_ms=2000) as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=5000))
    store.all((("SET", key, value) for key, value in values.items()), depth=25)
    must(cluster, "backup", cluster.dir / "backup")
    settle(cluster)
    one, *others = sorted(
        holders(cluster), key=lambda server: not any(server.has(piece(key)) for key in list(values)[:50])
    )
    key = next(key for key in values if one.has(piece(key)))
    one.flip(piece(key))
    # The same place in each of their blocks, so in that stripe too. Block 0 is the directory.
    for other in others:
        for at in range(EXTENT + next(one.places(piece(key))) % EXTENT, len(other.image), EXTENT):
            if any(other.image[at : at + 32]):
                os.pwrite(other.memory, bytes([other.image[at] ^ 2]), other.base + at)
    scrub = cluster.run("scrub", timeout_s=15)
    print(scrub.stdout.decode(), end="")
    if scrub.returncode != 1:
        sys.exit("the scrub found nothing beyond repair")
    for keeper in [] if CONTROL else ["keeper-0", "keeper-1"]:
        start_again(cluster, cluster.signal(keeper, signal.SIGTERM))
        time.sleep(2)
    time.sleep(8)
    status = cluster.run("status").stdout.decode()
    print(status.splitlines()[0], "; lists unreadable data:", "Unreadable" in status)
    accepted = cluster.run("accept-loss", yes=True, timeout_s=20)
    print(
        f"accept-loss exits {accepted.returncode}:",
        (accepted.stderr + accepted.stdout).decode().splitlines()[-1],
    )
    if accepted.returncode == 0:
        must(cluster, "restore", cluster.dir / "backup", keep_existing=True)
    lost = sum(reply != values[key] for key, reply in zip(values, store.all(("GET", key) for key in values)))
verdict(not lost, f"accept-loss exited {accepted.returncode}, and {lost} keys are unreadable")
