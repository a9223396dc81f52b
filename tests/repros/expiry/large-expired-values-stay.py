#!/usr/bin/env python3
"""Large values that have expired go on being freed until none is left, when their shard has 300 Mbit/s of
its keeper's link.

Promises: C44 (puts resume by themselves), C54 (no process grows without bound). The trigger is plain
use: some hundred values of a few MB in one shard, which expire at about the same time. The link is what
each of 32 shards has of 10 Gbit/s. The control stores the same bytes as values of 39 kB, over the same
link.

The reaper deletes a key by getting it, 512 at once whatever their size (src/upkeep/reaper.cpp:7 and
:82), and each get reads the whole value twice. They share the link, so all reach their deadline of 10 s
before any has deleted. The walk queues the same keys again every 3 s (:68). From then on the keeper
fills its link, holds the values in its memory, and frees nothing.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

SIZE, LIFE, GRACE = 39_000 if CONTROL else 3_900_000, 14, 60


def figures():
    resident = int(Path(f"/proc/{cluster.pids['keeper-0']}/statm").read_text().split()[1]) * os.sysconf(
        "SC_PAGE_SIZE"
    )
    sent = json.loads(subprocess.run("tc -j -s qdisc show dev keeper-0".split(), capture_output=True).stdout)[
        0
    ]["bytes"]
    return cluster.status()["live_bytes"], resident, sent


isolate()
with ByHand(memory="1GiB", apart=True, shards=1) as cluster:
    cluster.kill("keeper-1")
    cluster.load("get", "none", 1, 1)
    time.sleep(2)
    expiry = time.time() + LIFE
    print(cluster.load("put", "replay:", 2_000_000_000 // SIZE, SIZE, int(expiry * 1000)))
    time.sleep(max(expiry - time.time() - 0.5, 0))
    subprocess.run(
        "tc qdisc add dev keeper-0 root tbf rate 300mbit burst 1mb latency 5ms".split(), check=True
    )
    history = [figures()]
    while history[-1][0] and time.time() < expiry + GRACE:
        time.sleep(5)
        history.append(figures())
        print(
            f"{time.time() - expiry:3.0f} s after the expiry: "
            + "{} MB are not freed, the keeper has {} MB, and has read {} MB".format(
                *(figure // 10**6 for figure in history[-1])
            ),
            flush=True,
        )
left, freed = history[-1][0], history[max(len(history) - 5, 0)][0] - history[-1][0]
verdict(
    not left or freed > 4 * 10**7,
    f"{left // 10**6} MB of expired values are left; the last 20 s freed {freed // 10**6} MB",
)
