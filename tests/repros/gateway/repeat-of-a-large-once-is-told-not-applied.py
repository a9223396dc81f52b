#!/usr/bin/env python3
"""A repeat of an applied ONCE answers REPEATED, and never an error that says that it was not applied.

A game pays for an order and stores its 100 new items of 45 KB in one MULTI with ONCE. Its connection breaks
before it has read the answer, so it sends the same words again, as the manual says. The gateway first weighs
the keys' present values, which the first sending has stored, finds the write over 8 MiB, and answers "ERR not
applied" without looking for the id. In the control the items have 30 KB.
"""

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

ITEM = "x" * (30_000 if CONTROL else 45_000)
ORDER = [
    ("MULTI",),
    ("DECRBY", "gold:ann", 60),
    *(("SET", f"item:ann:{n}", ITEM) for n in range(100)),
    ("ONCE", "order-81", "EXEC"),
]

isolate()
with Cluster(memory="512MiB", silence_ms=3000) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=10_000)
    first, second = Resp(port), Resp(port)
    assert second("SET", "gold:ann", 100) == "OK"
    first.socket.sendall(b"".join(encode(*command) for command in ORDER))
    until(lambda: second("GET", "gold:ann") == b"40", 20, "the order is applied")
    first.replies.close(), first.socket.close()
    answer = second.all(ORDER)[-1]
    gold = int(second("GET", "gold:ann"))
verdict(answer == "REPEATED", f"the order left {gold} of 100 gold, and its repeat got: {str(answer)[:110]}")
