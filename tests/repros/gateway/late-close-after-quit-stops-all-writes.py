#!/usr/bin/env python3
"""A client that closes its socket a second after its QUIT does not stop the gateway's writes.

There is no fault. The gateway ends such a connection by itself after a second. If the client's close comes
just before that, another connection's write finds it in the kernel, and the connection goes without having
seen it. All later writes wait for it to do so, and get UNAVAILABLE until the gateway is restarted. In the
control the clients close at once.
"""

import random
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()

with Cluster(memory="256MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(threads=4)
    load = ("redis-benchmark", "-p", port, "-c", 16, "-n", 10**9, "-r", 1000, "-t", "set")
    cluster.spawn(*load, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    quits = 0
    while quits < 6000 and Resp(port)("SET", "gold", 100) == "OK":
        clients = [Resp(port) for _ in range(300)]
        ends = [(each("QUIT"), time.monotonic())[1] + random.uniform(1, 1.02) for each in clients]
        for end, each in sorted(zip(ends, clients), key=lambda pair: pair[0]):
            time.sleep(0 if CONTROL else max(end - time.monotonic(), 0))
            each.replies.close(), each.socket.close()
        quits += len(clients)
    time.sleep(12)
    reply = Resp(port)("SET", "gold", 100)
verdict(reply == "OK", f"12 s after the last of {quits} QUITs, a SET got {reply}")
