#!/usr/bin/env python3
"""A gateway takes its socket from systemd, so a client that connects during a restart waits and is served.

This script plays systemd's part. A socket on another address than the flags give is refused, since the flags
decide whether a password is needed.
"""

import socket
import subprocess

from lib.gateway import encode
from lib.harness import Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster, socket.create_server(("127.0.0.1", 0)) as held:
    port = held.getsockname()[1]

    def start(bind: str = "127.0.0.1") -> subprocess.Popen[bytes]:
        command = cluster.command("gateway", port=port, bind=bind, threads=1)
        return cluster.spawn(
            "sh", "-c", 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 <&-', "sh", *command, stdin=held
        )

    counts = []
    for _ in range(3):
        client = Resp(port)
        client.socket.sendall(encode("INCR", "visits"))
        gateway = start()
        counts.append(client.read())
        gateway.terminate(), gateway.wait()
    elsewhere = start("127.0.0.2").wait(20)
verdict(
    counts == [1, 2, 3] and elsewhere == 2, f"the counts were {counts}; another address exited {elsewhere}"
)
