#!/usr/bin/env python3
"""After more than m servers crash, keys answer "lost" and never an old value until an operator has decided.

Items: L1, C1, P2 and P17. The archive is set up with `--other-keys backup`, so the operator has given nothing
up. A client keeps raising an archived number, with no sync. Two of six servers crash and are restarted, as
their units would do. The other four, etcd, the keepers and the archivers never stop. In the control one
server crashes.
"""

import threading
import time

from lib.archived import Archived
from lib.gateway import in_background
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
confirmed, stop = [0], threading.Event()


def play(store):
    while not stop.is_set() and isinstance(reply := store("INCR", "inv:gold"), int):
        confirmed[0] = reply


with Archived() as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inv:")
    port, shard = cluster.gateway(), cluster.status()["shards"][0]
    player = in_background(play, Resp(port))
    time.sleep(5)
    nodes = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])][
        : 1 if CONTROL else 2
    ]
    for node in nodes:
        cluster.processes[node].kill()
    stop.set(), cluster.kill(*nodes), player.join()
    for node in nodes:
        cluster.boot(node)
    store, start = Resp(port), time.monotonic()
    while not isinstance(gold := store("GET", "inv:gold"), bytes) and time.monotonic() - start < 25:
        time.sleep(0.5)
is_old = isinstance(gold, bytes) and int(gold) < confirmed[0]
verdict(
    not is_old,
    f"after {confirmed[0]} was confirmed, a get gave {gold} {time.monotonic() - start:.0f} s later",
)
