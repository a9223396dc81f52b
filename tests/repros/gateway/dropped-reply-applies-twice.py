#!/usr/bin/env python3
"""A write is applied once although the network drops its reply until the client has timed out.

The client is on another machine, and sends the write again on a new connection. It closes the first in order,
or with a reset as Jedis does. It needs `nft`. In the control nothing is dropped.
"""

import subprocess
import sys

from lib.byhand import ByHand
from lib.gateway import PASSWORD, open_gateway
from lib.harness import CONTROL, Resp, isolate, verdict

GAME = """
import socket, struct, subprocess, sys, time
host, port, password, case, control = sys.argv[1:]
def connect():
    store = socket.create_connection((host, int(port)), 1)
    store.sendall(f"AUTH {password}\\r\\n".encode()), store.recv(100)
    return store
def credit(store):
    store.sendall(f"INCRBY {case} 100\\r\\n".encode()), store.recv(200)
first = connect()
if case == "reset":
    first.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
if control == "False":
    drop = f"tcp dport {first.getsockname()[1]} tcp flags & psh == psh drop"
    chain = "chain in { type filter hook input priority 0; %s; }" % drop
    subprocess.run(["nft", "table ip %s_loss { %s; }" % (case, chain)], check=True)
try:
    credit(first)
except TimeoutError:
    first.close(), time.sleep(0.05), credit(connect())
"""

isolate()
with ByHand(clients=1, apart=True, shards=1) as cluster:
    (host, port), left = open_gateway(cluster), {}
    for case in "orderly", "reset":
        game = [sys.executable, "-c", GAME, host, str(port), PASSWORD, case, str(CONTROL)]
        subprocess.run([*cluster.inside["client-0"], *game], check=True, timeout=30)
        left[case] = int(Resp(port).all([("AUTH", PASSWORD), ("GET", case)])[1])
verdict(set(left.values()) == {100}, f"one INCRBY 100 left {left}")
