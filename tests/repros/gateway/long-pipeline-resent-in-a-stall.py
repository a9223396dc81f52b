#!/usr/bin/env python3
"""A pipeline that its client gives up and sends again is not applied twice, also if it is longer than the
gateway reads ahead.

docs/gateway.md: "The gateway notices a client that leaves after waiting 100 ms or more for a reply", and the
next connection gets UNKNOWN for the writes that had begun. The pipeline is one INCRBY and 30 MB of SETs, the
gateway has --buffer-memory 128MiB, and the cluster stalls for 0.9 s. The client's timeout is 0.5 s.

The gateway has stopped reading, so the client's close waits behind unsent bytes, and no reply has left that
could draw a reset.

In the control the pipeline has 3 MB.
"""

import os
import signal
import socket
import threading
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=2) as cluster:
    port = cluster.gateway(buffer_memory="128MiB")
    nodes = [pid for name, pid in cluster.pids.items() if name.startswith(("memd", "keeper"))]
    rest = encode("SET", "save", b"x" * 10_000) * (300 if CONTROL else 3000)
    found = []
    for key in "abcd":
        assert Resp(port)("SET", key, 0) == "OK"
        pipeline = encode("INCRBY", key, 100) + rest
        pause(*nodes)
        threading.Timer(0.9, lambda: [os.kill(pid, signal.SIGCONT) for pid in nodes]).start()
        for timeout in 0.5, 10:
            with socket.create_connection(("127.0.0.1", port), timeout) as client:
                try:
                    client.sendall(pipeline)
                    print(client.recv(100)[:30])
                except TimeoutError:
                    pass
            time.sleep(0.05)
        time.sleep(2)
        found.append(int(Resp(port)("GET", key)))
verdict(max(found) <= 100, f"one INCRBY 100, sent again after a timeout, gave {found}")
