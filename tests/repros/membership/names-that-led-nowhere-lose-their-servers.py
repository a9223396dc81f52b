#!/usr/bin/env python3
"""Servers whose names led to other machines for a while serve their data again afterwards (P17, P22).

No process is stopped, and nothing is written. The names of the home and the standby lead to two machines for
13 s, whose empty servers start after 3 s. It shows in about two runs of three. In the control one name moves.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, shadow, until, verdict

tessera = isolate_with_package()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(6)}
KEYS = [f"key:{n}" for n in range(20000)]


def hosts(mistakes):
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in (names | mistakes).items())


def is_lost(key):
    try:
        return client.get(key, timeout=0.3) is None
    except tessera.Error:
        return True


file = shadow("/etc/hosts", hosts({}))
with ByHand(code="4+1", shards=2, fold_age_ms=100, addresses=[f"{name}:7100" for name in names]) as cluster:
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        for first in range(0, len(KEYS), 500):
            client.multi_put(dict.fromkeys(KEYS[first:][:500], "v" * 2000))
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 60, "the log is folded")
    moved = cluster.by_duty()[::-1][: 1 if CONTROL else 2]
    mistakes = {address.partition(":")[0]: f"127.0.2.{n}" for n, address in enumerate(moved, 1)}
    file.write_text(hosts(mistakes))
    time.sleep(3)
    for ip in mistakes.values():
        cluster.extra_server(f"{ip}:7100")
    file.write_text(hosts(mistakes))
    time.sleep(10)
    file.write_text(hosts({}))
    time.sleep(15)
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        lost = sum(map(is_lost, KEYS[::400]))
    health = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(lost == 0 and "UNREADABLE" not in health, f"{lost} of 50 confirmed keys are unreadable; {health}")
