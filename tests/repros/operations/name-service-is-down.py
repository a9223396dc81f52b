#!/usr/bin/env python3
"""While the name service is silent, opening a client ends within its connect timeout, and a running keeper
still takes over from a dead one and fails a server over.
"""

import contextlib
import socket
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, shadow, verdict

isolate()
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.53", 53))
shadow("/etc/resolv.conf", "nameserver 127.0.0.53\n")
hosts = shadow("/etc/hosts", "127.0.0.1 localhost store.test\n")

with ByHand(addresses=[f"store.test:{7100 + n}" for n in range(6)]) as cluster:
    with open(cluster.dir / "cluster.toml", "a") as config:
        config.write("[client]\nconnect_timeout_ms = 2000\n")
    store, keys = Resp(cluster.gateway()), [f"k{n}" for n in range(100)]
    store.all(("SET", k, k) for k in keys)
    shard = cluster.status()["shards"][0]

    if not CONTROL:
        hosts.write_text("127.0.0.1 localhost\n")
    start, opening = time.time(), cluster.start("get", "k0")
    cluster.kill(next(keeper for keeper in cluster.keepers if shard["keeper"].startswith(keeper)))
    with contextlib.suppress(subprocess.TimeoutExpired):
        opening.wait(12)
    opened = time.time() - start
    time.sleep(max(0, 10 - opened))
    cluster.kill(cluster.node_at(shard["home"]))
    time.sleep(10)
    failed = sum(got != key.encode() for key, got in zip(keys, store.all(("GET", k) for k in keys)))
verdict(
    opened <= 3 and not failed,
    (
        f"opening a client took {opened:.1f} s (timeout 2); {failed} of 100 gets fail 10 s after a server's"
        " death"
    ),
)
