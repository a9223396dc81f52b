#!/usr/bin/env python3
"""A client that closes its sending side and waits for the reply, as a pipe into netcat does, gets all of
its FLUSHALL.
"""

import socket

from lib.harness import CONTROL, Cluster, Resp, verdict

with Cluster(memory="512MiB") as cluster:
    stored = cluster.load("put", "match:", 1_000_000, 20)["stored"]
    client, other = Resp(port := cluster.gateway()), Resp(port)
    client.socket.settimeout(40)
    client.socket.sendall(b"FLUSHALL\r\n")
    if not CONTROL:
        client.socket.shutdown(socket.SHUT_WR)
    print("reply:", reply := client.read())
    left = other("DBSIZE")
verdict(reply == "OK" and left == 0, f"{left} of {stored} keys were left")
