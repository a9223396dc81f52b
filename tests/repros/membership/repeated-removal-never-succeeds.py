#!/usr/bin/env python3
"""`remove-server` that has given up waiting succeeds when it is run again.

docs/operations.md: "only its success tells you that the servers can be stopped. If it gives up, run it
again", and exit code 2 is for bad usage or input. Here the keepers are away while the first one waits, and
finish the removal before the second begins.

`--control` leaves the keepers running.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, verdict
from lib.membership import must

with Cluster(servers=7, memory="256MiB") as cluster:
    address = cluster.by_duty()[0]
    must(cluster, "drain", address)
    keepers = [] if CONTROL else [node for node in cluster.pids if node.startswith("keeper")]
    for keeper in keepers:
        cluster.signal(keeper, signal.SIGSTOP)
    tries = [cluster.run("remove-server", address, timeout_s=30 if CONTROL else 1)]
    for keeper in keepers:
        cluster.signal(keeper, signal.SIGCONT)
    while tries[-1].returncode and len(tries) < 4:
        time.sleep(3)
        tries.append(cluster.run("remove-server", address))
verdict(
    tries[-1].returncode == 0,
    f"exit codes {[each.returncode for each in tries]}: "
    f"{(tries[-1].stdout + tries[-1].stderr).decode().strip()}",
)
