#!/usr/bin/env python3
"""When an address passes to another server, a drained one stays empty (P22), and the shards go on (P28).

The machines of the home and the standby are drained, their names are given to new machines, and the drain is
undone. The old machines go on running. In the control they are stopped once they are drained.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, shadow, verdict

tessera = isolate_with_package()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(7)}
KEYS = [f"key:{n}" for n in range(20)]


def hosts():
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in names.items())


def must(*words):
    if (done := cluster.run(*words)).returncode:
        sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")


def is_served(key):
    try:
        return client.get(key, timeout=0.5) == b"value"
    except tessera.Error:
        return False


file = shadow("/etc/hosts", hosts())
addresses = [f"{name}:7100" for name in names]
with ByHand(servers=7, code="4+1", shards=4, memory="1GiB", addresses=addresses) as cluster:
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        client.multi_put(dict.fromkeys(KEYS, "value"))
    replaced = cluster.by_duty()[-2:]
    must("drain", *replaced)
    if CONTROL:
        cluster.kill(*map(cluster.node_at, replaced))
    for n, address in enumerate(replaced, 1):
        cluster.extra_server(f"127.0.2.{n}:7100", memory="1GiB")
        names[address.partition(":")[0]] = f"127.0.2.{n}"
    file.write_text(hosts())
    time.sleep(5)
    must("drain", "--undo", *replaced)
    time.sleep(35)
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        failed = sum(not is_served(key) for key in KEYS)
    health = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(failed == 0, f"35 s after the undo, {failed} of {len(KEYS)} keys cannot be read; {health}")
