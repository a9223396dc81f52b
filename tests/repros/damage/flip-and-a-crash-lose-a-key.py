#!/usr/bin/env python3
# Marks: open
"""A key survives one flipped bit and one server's crash, which comes while status says "whole".

Items: L6, P1 and P150. One bit of a folded value flips, and nobody reads it. Another server then crashes and
restarts. The control flips nothing.
"""

import time

from lib.byhand import ByHand
from lib.damage import holders, settle
from lib.harness import CONTROL, Resp, isolate, value_of, verdict

isolate()
with ByHand(servers=5, shards=1) as cluster:
    values = {f"inv:{n}": value_of(f"inv:{n}", 0, 1000) for n in range(5000)}
    assert set(Resp(cluster.gateway(unordered=True)).all(("SET", *pair) for pair in values.items())) == {"OK"}
    settle(cluster)
    damaged, other = holders(cluster)[:2]
    piece = next(value[500:532] for value in values.values() if damaged.has(value[500:532]))
    if not CONTROL:
        damaged.flip(piece)
    time.sleep(5)
    assert cluster.status()["whole"]
    cluster.kill(node := cluster.node_at(other.address))
    cluster.boot(node)
    time.sleep(8)
    got = Resp(cluster.gateway(timeout_ms=10_000)).all((("GET", key) for key in values), depth=1)
    bad = [each for each, value in zip(got, values.values()) if each != value]
verdict(not bad, f"{len(bad)} of 5,000 keys are not as written: {[str(each)[:80] for each in bad[:1]]}")
