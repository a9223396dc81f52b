#!/usr/bin/env python3
# Marks: test
"""A write with ONCE is applied once although a proxy holds its reply back until the client has timed out and
sent it again.

In the control the proxy passes replies on at once.
"""

import socket
import time

from lib.gateway import copy, encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

CREDIT = ("ONCE", "order-7", "INCRBY", "gold", 100)

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway()
    check = Resp(port)
    assert check("SET", "gold", 0) == "OK"
    listener = socket.create_server(("127.0.0.1", 0))

    def relay():
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        in_background(copy, near, far)
        reply = far.recv(100)
        time.sleep(0 if CONTROL else 2)
        near.send(reply)

    in_background(relay)
    with socket.create_connection(listener.getsockname(), 1) as client:
        client.sendall(encode(*CREDIT))
        try:
            answered = bool(client.recv(100))
        except TimeoutError:
            answered = False
    again = None if answered else check(*CREDIT)
    gold = int(check("GET", "gold"))
verdict(gold == 100 and again in (None, "REPEATED"), f"one INCRBY 100 left {gold}, and a resend got {again}")
