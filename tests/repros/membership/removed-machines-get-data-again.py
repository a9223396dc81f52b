#!/usr/bin/env python3
"""When an address passes to another server, a drained one stays empty (P22), so it can be switched off.

Two machines are replaced under their names. They are drained and removed, the names are given to new
machines, and those are added. The application goes on writing, and the old machines are switched off 20 s
later. In the control that happens right after their removal. With --undo they are only drained, and the
drain is undone for the new machines.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, shadow, verdict

tessera = isolate_with_package()
names = {f"memory{n}": f"127.0.1.{n + 1}" for n in range(7)}
KEYS = [f"key:{n}" for n in range(20000)]


def hosts():
    return "127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in names.items())


def must(*words):
    if (done := cluster.run(*words)).returncode:
        sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")


def is_lost(key):
    try:
        return client.get(key) is None
    except tessera.Error:
        return True


file = shadow("/etc/hosts", hosts())
addresses = [f"{name}:7100" for name in names]
with ByHand(servers=7, code="4+1", shards=2, fold_age_ms=100, addresses=addresses) as cluster:
    replaced = cluster.by_duty()[:2]
    old_machines = [cluster.node_at(address) for address in replaced]
    must("drain", *replaced)
    if "--undo" not in sys.argv:
        must("remove-server", *replaced)
    if CONTROL:
        cluster.kill(*old_machines)
    for n, address in enumerate(replaced, 1):
        cluster.extra_server(f"127.0.2.{n}:7100")
        names[address.partition(":")[0]] = f"127.0.2.{n}"
    file.write_text(hosts())
    time.sleep(5)
    must("drain", "--undo", *replaced) if "--undo" in sys.argv else must("add-server", *replaced, "--no-wait")
    time.sleep(10)
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        for first in range(0, len(KEYS), 500):
            client.multi_put(dict.fromkeys(KEYS[first:][:500], "v" * 2000))
        time.sleep(10)
        before = cluster.run("status").stdout.decode().partition("\n")[0]
        if not CONTROL:
            cluster.kill(*old_machines)
        time.sleep(10)
        sample = KEYS[::400]
        lost = sum(map(is_lost, sample))
    after = cluster.run("status").stdout.decode().partition("\n")[0]
verdict(lost == 0, f"{lost} of {len(sample)} confirmed keys are lost; before: {before}; after: {after}")
