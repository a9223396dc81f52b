#!/usr/bin/env python3
"""A write with ONCE is applied once although its client stalls past its socket timeout, on another machine.

This is stalled-client-applies-twice with the game in a network namespace of its own, where the gateway cannot
ask its socket. In the control the stall is shorter than the timeout.
"""

from lib.byhand import ByHand
from lib.gateway import PASSWORD, open_gateway, stalling_game
from lib.harness import CONTROL, Resp, isolate, verdict

isolate()
with ByHand(clients=1, apart=True, shards=1) as cluster:
    host, port = open_gateway(cluster)
    stalling_game(cluster, host, port, "once", 50 if CONTROL else 500, cluster.inside["client-0"], PASSWORD)
    gold = int(Resp(port).all([("AUTH", PASSWORD), ("GET", "once:0")])[1])
verdict(gold == 100, f"one INCRBY 100 left {gold}")
