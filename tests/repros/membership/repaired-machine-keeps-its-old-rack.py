#!/usr/bin/env python3
"""A machine that starts at a dead server's address counts in that server's rack, so a whole cluster survives
the loss of that rack.

Promise 1, and docs/deployment.md, Racks: "A new machine that starts at a dead server's address is taken to
stand in that server's rack." Ten machines with names of their own listen on 0.0.0.0:7100, two in each of
five racks, at 4+1. A machine of rack a dies, and a spare takes its place and address. Later one of rack b
dies, and the first machine, repaired, takes that place and address. `wait` says whole, and then rack b
loses power. In the control the second replacement is another spare.
"""

import time

from lib.harness import CONTROL, isolate, program, verdict
from lib.membership import census, must, tally
from lib.racked import Racked


class Named(Racked):
    names = {}

    def boot(self, node, members=None):
        if not node.startswith("memd"):
            return super().boot(node, members)
        self.processes[node] = self.spawn(
            *self.inside[node],
            *("unshare", "-u", "sh", "-c", 'hostname "$0" && exec "$@" >/dev/null'),
            self.names.get(node, "machine-" + node[5:]),
            *(program("tessera-memd"), "--listen", "0.0.0.0:7100", "--memory", self.memory),
            *("--secret-file", self.dir / "secret"),
        )

    def replace(self, node, machine):
        self.kill(node)
        self.wait_whole()
        self.names[node] = machine
        self.boot(node)
        time.sleep(2)
        print(must(self, "wait", timeout_s=60))


isolate()
KEYS, SIZE = 40_000, 4000
with Named(racks="aabbccddee", apart=True, shards=2) as cluster:
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    cluster.replace("memd-0", "spare-1")
    cluster.replace("memd-2", "spare-2" if CONTROL else "machine-0")
    assert set(census(cluster, "put", "new", KEYS, SIZE)) == {"="}
    time.sleep(4)
    must(cluster, "wait", timeout_s=60)
    print(must(cluster, "status"))
    assert (status := cluster.status())["whole"] and status["can_lose"] == 1
    cluster.power_off(*cluster.in_rack("b"))
    time.sleep(4)
    letters = census(cluster, "get", "k", KEYS, SIZE, 2000) + census(cluster, "get", "new", KEYS, SIZE, 2000)
verdict(set(letters) == {"="}, f"after the loss of rack b: {tally(letters)}")
