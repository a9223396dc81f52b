#!/usr/bin/env python3
"""While a whole group is cut off, ok-to-stop says no for each of its servers that holds data, so that
everything returns with the group.

Promises O22, O21 and C21. A cluster has grown by a second group, and that group later by two servers.
The group's switch fails, which is acted out by freezing its servers. As the runbook's opening asks, the
operator restarts a silent server only if ok-to-stop says yes. Then the switch is mended. In the control
all seven came in one command. On 7f6d071, status falls back on the views that the moved shards left
behind in their first group. A server that is no member of that old view is taken to hold nothing
(src/upkeep/inspect.cpp:207 looks only for a view that is missing, and :208 skips the shard), and
src/cli/status_commands.cpp:68 then asks no more. remove-server goes by the same field.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import must, summary

isolate()
KEYS, SIZE = 100_000, 2000
with Cluster(servers=5, memory="512MiB", shards=2, fold_age_ms=200) as cluster:
    group = {
        address: process for process, address in (cluster.extra_server(memory="512MiB") for _ in range(7))
    }
    first, later = (list(group), []) if CONTROL else (list(group)[:5], list(group)[5:])
    must(cluster, "add-server", *first, group=1, timeout_s=20)
    time.sleep(2)
    if later:
        must(cluster, "add-server", *later, group=1, timeout_s=20)
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(1)
    must(cluster, "wait", timeout_s=20)
    held = {server["address"]: server["allocated_bytes"] >> 20 for server in cluster.status()["servers"]}

    for process in group.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    restarted = []
    for address in group:
        answer = cluster.run("ok-to-stop", address)
        print(f"holds {held[address]} MiB:", answer.stdout.decode().strip())
        if answer.returncode == 0:
            group[address].kill(), group[address].wait()
            group[address] = cluster.extra_server(listen=address, memory="512MiB")[0]
            group[address].send_signal(signal.SIGSTOP)  # It is still behind the switch.
            restarted.append(address)
    for process in group.values():
        process.send_signal(signal.SIGCONT)
    cluster.run("wait", timeout_s=8)
    read = cluster.load("get", "k", KEYS, SIZE)
    print(summary(cluster))
verdict(
    not read["not_right"],
    (
        f"ok-to-stop allowed {len(restarted)} restarts, and {read['not_right']} of {read['asked']} keys are"
        " lost with every server up"
    ),
)
