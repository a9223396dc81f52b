#!/usr/bin/env python3
"""A drain of two of eight well-filled servers is either refused, or ends with a cluster that survives one
crash or says that it cannot.
"""

import time

from lib.harness import CONTROL, Cluster, until, verdict

SIZE, SHARE = 1200, 0.4 if CONTROL else 0.89
with Cluster(servers=8, memory="512MiB") as cluster:
    usable = until(lambda: cluster.status()["usable_bytes"], 5, "status knows the capacity")
    stored = cluster.load("put", "k", int(SHARE * usable / (SIZE + 8)), SIZE)["stored"]
    time.sleep(2)
    leaving = cluster.by_duty()[:2]
    drain = cluster.run("drain", *leaving, timeout_s=25)
    if drain.returncode == 0:
        cluster.run("remove-server", *leaving).check_returncode()
        for address in leaving:
            cluster.signal(cluster.node_at(address))
    elif drain.returncode == 3:
        verdict(
            False, f"the drain was neither refused nor done in 25 s: {drain.stderr.decode().splitlines()[-1]}"
        )
    cluster.run("wait", timeout_s=3)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    victim = cluster.by_duty()[-1]
    if (
        drain.returncode == 0
        and cluster.status()["can_lose"] < 1
        and cluster.run("ok-to-stop", victim).returncode
    ):
        verdict(True, "status and ok-to-stop warn that it can lose 0 servers")
    cluster.signal(cluster.node_at(victim))
    read = cluster.load("get", "k", stored, SIZE)
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
verdict(
    not read["not_right"],
    (
        f"{read['not_right']} of {read['asked']} gets failed in the 10 s after one crash; the drain exited"
        f" {drain.returncode}"
    ),
)
