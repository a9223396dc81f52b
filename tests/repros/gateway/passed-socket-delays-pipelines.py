#!/usr/bin/env python3
# Marks: open
"""A gateway answers as quickly on a socket from systemd as on its own.

The passed socket lacks TCP_NODELAY, so the second part of a pipeline's replies waits for the client's delayed
acknowledgement. This script plays systemd's part, with the options that
packaging/systemd/tessera-gateway.socket asks for. In the control the gateway opens its own socket.
"""

import socket
import statistics
import subprocess
import time

from lib.harness import CHECKOUT, CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
PORT = 6379
with Cluster(memory="256MiB") as cluster:
    command = cluster.command("gateway", port=PORT, threads=1)
    if CONTROL:
        cluster.spawn(*command, stdout=subprocess.DEVNULL)
    else:
        unit, held = (CHECKOUT / "packaging/systemd/tessera-gateway.socket").read_text(), socket.socket()
        held.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, "\nNoDelay=" in unit)
        held.bind(("127.0.0.1", PORT)), held.listen()
        passing = 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 <&-'
        cluster.spawn("sh", "-c", passing, "sh", *command, stdin=held, stdout=subprocess.DEVNULL)
    client, medians = until(lambda: Resp(PORT), 10, "the gateway listens"), {}
    pipelines = {
        "PING and SET": [("PING",), ("SET", "a", 1)],
        "MULTI": [("MULTI",), ("INCR", "a"), ("INCR", "b"), ("EXEC",)],
        "20 ONCE INCR": None,
    }
    for name, pipeline in pipelines.items():
        times = []
        for n in range(100):
            began = time.monotonic()
            client.all(pipeline or [("ONCE", f"id-{n}", "INCR", f"k{i}") for i in range(20)])
            times.append(time.monotonic() - began)
        medians[name] = round(statistics.median(times) * 1000, 1)
verdict(max(medians.values()) < 30, f"the median times in ms: {medians}")
