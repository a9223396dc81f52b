#!/usr/bin/env python3
"""The runbook brings a cluster back when one of its two groups goes dark for good, and a keeper with it.

docs/runbook.md (TesseraDataUnreadable, with `--switched-off`) and C18. Every server of group 1 falls silent,
and the keeper of its shards dies; in the control that keeper lives. The operator adds three servers at new
addresses, accepts the loss and restores.
A new keeper used to heed `--switched-off` only if a member of the view answered.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, must, tally


def step(*words, **flags):
    done = cluster.run(*words, **flags)
    print(words[0], "exits with", done.returncode, *done.stderr.decode().splitlines()[-1:])


isolate()
Cluster.has_backup = True
with Cluster(servers=6, groups=2, code="2+1", shards=2, memory="512MiB") as cluster:
    census(cluster, "put", "k", 1000, 500)
    must(cluster, "backup", cluster.dir / "backup", threads=1)
    time.sleep(3)  # The keepers share out the shards.
    status = cluster.status()
    for server in status["servers"]:
        if server["group"] == 1:
            cluster.signal(cluster.node_at(server["address"]), signal.SIGSTOP)
    if not CONTROL:
        cluster.signal(next(s["keeper"] for s in status["shards"] if s["group"] == 1).partition("#")[0])
    spares = [cluster.extra_server(memory="512MiB")[1] for _ in range(3)]
    step("add-server", *spares, group=1, no_wait=True)
    with open(cluster.dir / "cluster.toml", "a") as file:
        file.writelines(f'[[server]]\naddress = "{address}"\n' for address in spares)
    step("accept-loss", yes=True, switched_off=True, timeout_s=30)
    step("restore", cluster.dir / "backup", keep_existing=True, threads=1)
    letters = census(cluster, "get", "k", 1000, 500, timeout_ms=4000)
    for node in cluster.dead:
        if node.startswith("memd"):
            cluster.signal(node)
verdict(set(letters) == {"="}, f"after the runbook: {tally(letters)}")
