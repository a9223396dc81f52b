#!/usr/bin/env python3
"""A write that ends as applied has taken effect, even if another kind of write has used its request id.

Items: L22 and P15. There is no fault. One order adds a sword and a shield to a bag, and debits and then
refunds a purse, and gives each write the order's number as its id. A refusal of the second write would be
right too. The control gives each write an id of its own.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
second, dropped = "order-7b" if CONTROL else "order-7", []
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as client:
    client.increment("gold", -60, request_id="order-7")
    client.put("bag", "sword", request_id="order-7")
    for key, write, expected in (
        ("gold", lambda: client.increment("gold", 60, request_id=second), b"0"),
        ("bag", lambda: client.put("bag", "sword, shield", request_id=second).applied, b"sword, shield"),
    ):
        try:
            answer = write()
        except tessera.Error:
            continue
        if answer is not False and client.get(key) != expected:
            dropped.append(f"the write of {key} returned {answer}, and the key is {client.get(key)}")
verdict(not dropped, "; ".join(dropped) or "both writes took effect or were refused")
