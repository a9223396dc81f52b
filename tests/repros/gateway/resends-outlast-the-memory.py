#!/usr/bin/env python3
"""A write is applied once although its client times out on its pipeline again and again, for over 5 s.

The INCRBY is applied, and the cluster stalls for 7 s. Each resend waits on the read before that write, and is
given up after half a second. One client closes in order, and one with a reset.

In the control the stall lasts for 2 s.
"""

import os
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict


def pipeline(key):
    return encode("GET", "price") + encode("INCRBY", key, 100) + encode("GET", "last")


def connect(key):
    store = Resp(port)
    if key == "reset":
        store.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return store


def go_on(key, store):
    data, replies = pipeline(key)[-2:], 1
    while True:
        store.socket.settimeout(0.5), store.socket.sendall(data)
        try:
            return [store.read() for _ in range(replies)]
        except TimeoutError:
            store.replies.close(), store.socket.close()
        store, data, replies = connect(key), pipeline(key), 3


isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=10000) as cluster:
    port = cluster.gateway()
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]
    stores = {key: connect(key) for key in ("orderly", "reset")}
    for key, store in stores.items():
        store.socket.sendall(pipeline(key)[:-2])
        assert [store.read(), store.read()] == [None, 100]
    pause(*servers)
    threading.Timer(2 if CONTROL else 7, lambda: [os.kill(pid, signal.SIGCONT) for pid in servers]).start()
    with ThreadPoolExecutor() as pool:
        list(pool.map(go_on, stores, stores.values()))
    left = {key: int(Resp(port)("GET", key)) for key in stores}
verdict(set(left.values()) == {100}, f"one INCRBY 100 left {left}")
