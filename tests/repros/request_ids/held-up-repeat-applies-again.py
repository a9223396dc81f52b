#!/usr/bin/env python3
# Marks: long
"""A repeat that begins within ten minutes of the first attempt is not applied, however long it then waits.

Another write may have dropped the id by the time that the repeat reads the key.

An order is applied. A second game, with a timeout of an hour, sends it again a second later, but is cut off
for 15 minutes, after which another client writes the key. In the control the cut lasts 20 s. This takes 16
minutes.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.late_order import BUY
from lib.membership import must

EARN = r"""
#include <tessera/tessera.hpp>
int main() { return tessera::Client().increment("gold", 1).status; }
"""

isolate()
with ByHand(servers=4, code="2+1", shards=1, clients=1, apart=True) as cluster:
    buy, earn = cluster.build(BUY), cluster.build(EARN)
    first, repeat = (
        cluster.spawn(*inside, buy, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        for inside in ((), cluster.inside["client-0"])
    )
    assert first.stdout.readline() == repeat.stdout.readline() == "open\n"
    first.communicate("")
    assert must(cluster, "get", "gold") == "100"
    cluster.cut(["client-0"], cluster.servers)
    time.sleep(1)
    repeat.stdin.close()
    time.sleep(20 if CONTROL else 905)
    assert cluster.spawn(earn).wait() == 0 and repeat.poll() is None
    cluster.heal()
    answer = repeat.stdout.read()
    gold = must(cluster, "get", "gold")
verdict(
    gold == "101", f"an order of 100, its repeat a second later, and 1 more gave {gold}; the repeat: {answer}"
)
