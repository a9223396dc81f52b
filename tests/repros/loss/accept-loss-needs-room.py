#!/usr/bin/env python3
"""In a well-filled cluster that has lost two servers at 8+1, the runbook's accept-loss ends, and the
cluster takes puts again.

Promises O30 and O47. Nine servers are filled to 93% of the usable bytes in the status. Two crash and
start again empty, and the operator runs `accept-loss --yes`. The control is filled to 40%. On 7f6d071,
src/upkeep/losses.cpp:162 copies every readable record of the broken segments into new ones, in the
order of the index, and src/upkeep/losses.cpp:164 frees the old ones only after the last. So it needs
room for most of the data a second time, fills every server, and starts again for ever.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import start_again, summary

isolate()
SIZE, SHARE = 8000, 0.4 if CONTROL else 0.93
with Cluster(servers=9, code="8+1", memory="256MiB", shards=1, fold_age_ms=200) as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity")
    keys = cluster.load("put", "k", int(SHARE * usable / (SIZE + 30)), SIZE)["stored"]
    time.sleep(1.5)
    print(summary(cluster, 3))
    for node in [
        cluster.signal(cluster.node_at(a))
        for a in (cluster.by_duty()[0], cluster.status()["shards"][0]["standbys"][0])
    ]:
        start_again(cluster, node)
    until(
        lambda: (s := cluster.status())["serving"] and all(server["joined"] for server in s["servers"]),
        10,
        "the empty servers join",
    )

    accept = cluster.spawn(
        *cluster.command("accept-loss", yes=True), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    allocated, since = None, time.monotonic()
    while accept.poll() is None and time.monotonic() - since < 12:  # For as long as it makes any progress.
        if (now := [server["allocated_bytes"] for server in cluster.status()["servers"]]) != allocated:
            allocated, since = now, time.monotonic()
        time.sleep(0.5)
    print(cluster.run("status").stdout.decode())
    read, written = cluster.load("get", "k", keys, SIZE), cluster.load("put", "new", 10_000, SIZE)
    ended = accept.poll() == 0
verdict(
    ended and not read["failure"] and not written["failure"],
    (
        f"accept-loss {'ended' if ended else 'has made no progress for 12 s'};"
        f" {read['not_right'] - read['absent']} of {read['asked']} keys are still lost, and"
        f" {written['stored']} of 10000 new puts were stored {written['failure']}"
    ),
)
