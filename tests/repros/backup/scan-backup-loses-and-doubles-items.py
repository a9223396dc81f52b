#!/usr/bin/env python3
# Marks: open
"""Every backup that ends with success has each transaction whole, and the request ids of its keys.

Items: L60, L25, C12, P130 and P53. Fifty swords keep changing owners, in transactions, during `backup
--scan`. One order with a request id has come before. The file is restored into another cluster, and the order
is sent again. The control takes the backup without --scan.
"""

import itertools
import threading
from collections import Counter

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
ORDER, stop = ("incr", "gems", 100, "--request-id", "order-1"), threading.Event()


def trade(store):
    for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        assert set(store.all(("RENAME", f"sword:{s}:{n}", f"sword:{s}:{n + 1}") for s in range(50))) == {"OK"}


with Cluster(memory="256MiB") as old, Cluster(memory="256MiB") as new:
    old.fill("other:", 100_000, 200)
    store = Resp(old.gateway())
    store.all(("SET", f"sword:{s}:0", "sharp") for s in range(50))
    old.run(*ORDER).check_returncode()
    trader = in_background(trade, store)
    old.run("backup", file := old.dir / "monday.backup", *["--scan"] * (not CONTROL)).check_returncode()
    stop.set(), trader.join()
    new.run("restore", file).check_returncode()
    new.run(*ORDER).check_returncode()
    store = Resp(new.gateway())
    owners, gems = Counter(key.split(b":")[1] for key in store("KEYS", "sword:*")), int(store("GET", "gems"))
gone, doubled = 50 - len(owners), sum(count > 1 for count in owners.values())
verdict(
    (gone, doubled, gems) == (0, 0, 100),
    f"of 50 swords {gone} are gone and {doubled} doubled; an order of 100 gems left {gems}",
)
