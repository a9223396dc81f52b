#!/usr/bin/env python3
# Marks: test
"""A Python write that raises tessera.Error, and not OutcomeUnknown, was not applied, also when a signal
handler uses the same client meanwhile.

Promise: L27 and C11. python/tessera/_results.py: "Unless this is an OutcomeUnknown, it was not applied
and never will be". Trigger: a worker renews its lease from a timer signal (a SIGTERM handler that saves
or closes does the same). It pays out gold with increment, and repeats a payment only after an Error
that says "not applied". No server fails. Cause: Python runs the handler between two polls of the
interrupted call. python/tessera/_session.py:56,65-67 takes that for an update function and raises
Error(INVALID) in the handler. That Error then leaves the interrupted increment, whose request is
already submitted (_session.py:79), and nothing turns it into OutcomeUnknown. The handler's own write is
never made.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

WORKER = """
import json, signal, sys, tessera

client = tessera.Client()
leases = client if sys.argv[1] == "same" else tessera.Client()
client.put("lease:worker-1", "alive", ttl=30)

def renew(*_):
    leases.expire("lease:worker-1", 30)

signal.signal(signal.SIGALRM, renew)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
paid, unsure, refused, said = 0, 0, 0, ""
while paid < 10000:
    try:
        client.increment("gold:ann")
        paid += 1
    except tessera.OutcomeUnknown:
        unsure += 1
    except tessera.Error as error:
        refused, said = refused + 1, str(error)
signal.setitimer(signal.ITIMER_REAL, 0)
print(json.dumps([paid, unsure, refused, said, int(client.get("gold:ann"))]))
"""
with Cluster(memory="256MiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    paid, unsure, refused, said, gold = cluster.output(
        sys.executable, "-c", WORKER, "other" if CONTROL else "same"
    )
if said:
    print(f"increment raised Error: {said}")
verdict(
    paid <= gold <= paid + unsure,
    (
        f"{paid} payments were acknowledged, {unsure} unknown and {refused} refused as not applied; the"
        f" counter is {gold}"
    ),
)
