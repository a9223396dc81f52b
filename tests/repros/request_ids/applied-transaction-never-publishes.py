#!/usr/bin/env python3
"""A MULTI that writes and publishes does both or neither, also through one server's crash.

Items: L47, P75, P89 and P99. Clients raise a score and publish that in one MULTI with ONCE, and repeat the
same words after an error. A home or a standby is killed and restarted, again and again, each time when the
cluster is whole. A subscriber must hear of each transaction that was confirmed. The control kills nothing.
"""

import itertools
import threading
import time

from lib.byhand import ByHand
from lib.gateway import in_background
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
stop, confirmed, heard = threading.Event(), {}, set()


def play(me, port):
    store = Resp(port)
    for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        goal, score = b"%d-%d" % (me, n), f"score:{int(time.monotonic() * 4)}"
        commands = [("MULTI",), ("INCR", score), ("PUBLISH", "goals", goal), ("ONCE", goal, "EXEC")]
        while isinstance(reply := store.all(commands)[-1], Refused):
            time.sleep(0.05)
        confirmed[goal] = reply


def listen():
    while (message := subscriber.read()[2]) != b"end":
        heard.add(message)


with ByHand(shards=2) as cluster:
    ports = [cluster.gateway(threads=1) for _ in range(4)]
    (subscriber := Resp(ports[0]))("SUBSCRIBE", "goals")
    listener, players = in_background(listen), [in_background(play, me, ports[me // 4]) for me in range(16)]
    end = time.monotonic() + (20 if CONTROL else 70)
    for crashes in itertools.count(1):
        time.sleep(0.5)
        if not CONTROL:
            shard = cluster.status()["shards"][0]
            cluster.kill(node := cluster.node_at(shard["home"] if crashes % 2 else shard["standbys"][0]))
            cluster.boot(node)
        cluster.wait_whole(40)
        if "REPEATED" in list(confirmed.values()) or time.monotonic() > end:
            break
    assert all(player.is_alive() for player in players)
    stop.set(), [player.join() for player in players], time.sleep(1)
    assert listener.is_alive()
    Resp(ports[0])("PUBLISH", "goals", "end"), listener.join(10)
silent = [reply for goal, reply in confirmed.items() if goal not in heard]
verdict(
    not silent,
    f"in {crashes} rounds {len(silent)} of {len(confirmed)} confirmed transactions were never heard:"
    f" {silent[:3]}",
)
