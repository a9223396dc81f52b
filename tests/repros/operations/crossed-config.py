#!/usr/bin/env python3
"""A client whose file still lists a server that has moved to another cluster with the same secret uses its
own cluster or refuses, and never the other.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
ROUNDS = 100
with ByHand() as first, ByHand(servers=5, subnet=2, secret=first.secret) as second:
    first.run("put", "gold:ann", 100).check_returncode()
    moved = first.by_duty()[0]
    for command in "drain", "remove-server":
        first.run(command, moved).check_returncode()
    first.kill(node := first.node_at(moved))
    first.boot(node)
    time.sleep(1)
    if not CONTROL:
        second.run("add-server", moved, timeout_s=10)

    # Each command is a new client, with the first cluster's file. Exit codes 2 and 3 are refusals.
    gets = [first.run("get", "gold:ann") for _ in range(ROUNDS)]
    wrong = sum(got.returncode == 1 or (got.returncode == 0 and got.stdout != b"100") for got in gets)
    for n in range(ROUNDS):
        first.run("put", f"item:{n}", "sword")
    (scan := second.run("scan", "item:")).check_returncode()
    strayed = len(set(scan.stdout.split()))
verdict(
    not wrong and not strayed,
    (
        f"{wrong} of {ROUNDS} gets said that a stored key is absent, and {strayed} of {ROUNDS} puts went to"
        " the other cluster"
    ),
)
