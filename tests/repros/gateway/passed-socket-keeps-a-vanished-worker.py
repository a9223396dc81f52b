#!/usr/bin/env python3
"""A gateway drops a client whose machine has gone after a minute, also if its socket came from systemd.

A worker waits in BLPOP, and its machine loses power, which a firewall rule stands for. 75 s later a job is
pushed, and a living worker must get it. This script plays systemd's part, with the options that
packaging/systemd/tessera-gateway.socket asks for. In the control the gateway opens its own socket.
"""

import socket
import subprocess
import time

from lib.gateway import encode
from lib.harness import CHECKOUT, CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
PORT = 6379
with Cluster(memory="256MiB") as cluster:
    command = cluster.command("gateway", port=PORT, threads=1)
    if CONTROL:
        cluster.spawn(*command, stdout=subprocess.DEVNULL)
    else:
        unit, held = (CHECKOUT / "packaging/systemd/tessera-gateway.socket").read_text(), socket.socket()
        if "\nKeepAlive=" in unit:
            held.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in (
                (socket.TCP_KEEPIDLE, 30),
                (socket.TCP_KEEPINTVL, 10),
                (socket.TCP_KEEPCNT, 3),
            ):
                held.setsockopt(socket.IPPROTO_TCP, option, value)
        held.bind(("127.0.0.1", PORT)), held.listen()
        passing = 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 <&-'
        cluster.spawn("sh", "-c", passing, "sh", *command, stdin=held, stdout=subprocess.DEVNULL)
    gone = until(lambda: Resp(PORT), 10, "the gateway listens")
    gone("PING"), gone.socket.sendall(encode("BLPOP", "jobs", 0)), time.sleep(1)
    port = gone.socket.getsockname()[1]
    drops = f"tcp dport {port} drop; tcp sport {port} drop;"
    rules = f"add chain ip t c {{ type filter hook input priority 0; {drops} }}"
    subprocess.run(["nft", "-f", "-"], input=f"add table ip t\n{rules}\n", text=True, check=True)
    time.sleep(75)
    producer = Resp(PORT)
    blocked = producer("INFO", "clients").split(b"blocked_clients:")[1].split()[0].decode()
    pushed = producer("RPUSH", "jobs", "deliver-order-7")
    time.sleep(0.5)
    got = Resp(PORT)("BLPOP", "jobs", 2)
verdict(
    got is not None, f"{blocked} waiters after 75 s; the push answered {pushed}; a living worker got {got}"
)
