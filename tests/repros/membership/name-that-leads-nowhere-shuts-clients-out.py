#!/usr/bin/env python3
"""A member whose address leads elsewhere counts as down (docs/protocol.md), so requests go on in 10 s (P28).

A standby's name is given to a new machine, whose server has not been started. The old machine goes on
running. In the control the new machine's server runs.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, shadow, verdict

isolate()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(4)}


def hosts():
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in names.items())


file = shadow("/etc/hosts", hosts())
with ByHand(servers=4, code="2+1", shards=1, addresses=[f"{name}:7100" for name in names]) as cluster:
    if cluster.run("put", "key", "value").returncode:
        raise SystemExit("the first put failed")
    standby = cluster.status()["shards"][0]["standbys"][0]
    if CONTROL:
        cluster.extra_server("127.0.2.1:7100")
    names[standby.partition(":")[0]] = "127.0.2.1"
    file.write_text(hosts())
    time.sleep(25)
    get, put = cluster.run("get", "key"), cluster.run("put", "key", "other")
    health = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(
    get.returncode == put.returncode == 0,
    f"after 25 s a new client's get exits with {get.returncode}, and its put with {put.returncode}; {health}",
)
