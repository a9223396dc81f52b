#!/usr/bin/env python3
"""Servers whose names were given to other machines by mistake serve their data again once they have them
back.

The names of the home and the standby lead to two empty servers for 15 s. In the control one name does.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, shadow, verdict

tessera = isolate_with_package()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(5)}
KEYS = [f"key:{n}" for n in range(2000)]


def hosts(mistakes):
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in (names | mistakes).items())


file = shadow("/etc/hosts", hosts({}))
addresses = [f"{name}:7100" for name in names]
with ByHand(servers=5, code="4+1", shards=2, fold_age_ms=100, addresses=addresses) as cluster:
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        client.multi_put(dict.fromkeys(KEYS, "v" * 1000))
    moved = cluster.by_duty()[-1 if CONTROL else -2 :]
    mistakes = {address.partition(":")[0]: f"127.0.2.{n}" for n, address in enumerate(moved, 1)}
    for ip in mistakes.values():
        cluster.extra_server(f"{ip}:7100")
    file.write_text(hosts(mistakes))
    time.sleep(15)
    file.write_text(hosts({}))
    time.sleep(15)
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        try:
            found = sum(value is not None for value in client.multi_get(KEYS))
        except tessera.Error as error:
            found = str(error)
    health = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(found == len(KEYS), f"of {len(KEYS)} keys a new client read {found}; {health}")
