#!/usr/bin/env python3
"""With every keeper down, a client that keeps making requests goes on with its gets and scans, also beside
transactions.

Four games trade, each on condition that a price still has its version, as any `transact` does that leaves a
key unchanged. The keepers are killed, and no client is. A reader gets and scans the purses throughout. In the
control the price need only be present.
"""

import os
import sys
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()

PURSES = [f"gold:{n}" for n in range(8)]


def trade(ann, bo):
    try:
        own, step = tessera.Client(), tessera.Step
        condition = {"if_present": True} if CONTROL else {"if_version": own.get_item(f"price:{ann}").version}
        while True:
            try:
                own.commit(
                    [step.increment(ann, -1), step.increment(bo, 1), step.get(f"price:{ann}", **condition)]
                )
            except tessera.Error:
                pass
    finally:
        os._exit(0)


with Cluster(memory="256MiB", shards=2) as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    with tessera.Client() as client:
        client.multi_put([(prefix + purse, "0") for purse in PURSES for prefix in ("", "price:")])
    games = [os.fork() or trade(*PURSES[n : n + 2]) for n in range(0, len(PURSES), 2)]
    reader, requests = tessera.PolledClient(), []
    for tick in range(120):
        if tick == 10:
            for node in cluster.pids:
                if node.startswith("keeper"):
                    cluster.signal(node)
        requests += [(key, reader.get(key, timeout=2)) for key in (*PURSES, "price:gold:1")]
        requests.append(("a scan", reader.scan_page("gold:", timeout=2)))
        end = time.monotonic() + 0.1
        while time.monotonic() < end:
            reader.poll(wait=0.005)
    reader.flush(), reader.poll()
    failed, messages = [], set()
    for name, request in requests:
        try:
            request.result()
        except tessera.Error as error:
            failed.append(name), messages.add(str(error))
    if requests[10 * (len(PURSES) + 2)][1].result() == b"0":
        sys.exit("the games did not trade")
    for game in games:
        os.kill(game, 9)
verdict(
    not failed,
    f"{len(failed)} of {len(requests)} reads failed, of {sorted(set(failed))}: {sorted(messages)[:2]}",
)
