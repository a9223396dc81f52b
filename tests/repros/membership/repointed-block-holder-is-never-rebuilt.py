#!/usr/bin/env python3
# Marks: open
"""A member whose address leads elsewhere counts as down (docs/protocol.md), so its blocks are rebuilt (P152).

The name of a server that holds blocks, but no home or standby, is given to a new machine. The old machine
goes on running. In the control it is then stopped.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, shadow, verdict

tessera = isolate_with_package()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(5)}


def hosts():
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in names.items())


file = shadow("/etc/hosts", hosts())
addresses = [f"{name}:7100" for name in names]
with ByHand(servers=5, code="4+1", shards=1, fold_age_ms=100, addresses=addresses) as cluster:
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        client.multi_put({f"key:{n}": "v" * 1000 for n in range(3000)})
    time.sleep(3)
    holder = cluster.by_duty()[0]
    cluster.extra_server("127.0.2.1:7100")
    names[holder.partition(":")[0]] = "127.0.2.1"
    file.write_text(hosts())
    if CONTROL:
        cluster.kill(cluster.node_at(holder))
    time.sleep(30)
    status = cluster.status()
    health = cluster.run("status").stdout.decode().partition("\n")[0]
has_joined = next(server["joined"] for server in status["servers"] if server["address"] == holder)
verdict(
    status["whole"] and has_joined,
    f"after 30 s the new machine has {'' if has_joined else 'not '}joined; {health}",
)
