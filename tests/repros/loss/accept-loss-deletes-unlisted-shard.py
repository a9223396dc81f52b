#!/usr/bin/env python3
"""accept-loss deletes no shard that it has not listed, also if the keepers cannot reach that shard's group
at the time.

Promise O30 ("lists what is unreadable", "exactly those keys"). Group 0 loses two holders of blocks.
Group 1 is whole and serves its clients, but the keepers' route to it is down, which the control leaves
out. accept-loss lists some segments of shard 0, and nothing of shard 1. On 7f6d071, the list comes from
what the command can reach (src/cli/admin_commands.cpp:93), but all that it stores is a count for the
whole cluster (:102). Each keeper then gives up what it cannot reach itself: here
src/upkeep/worker.cpp:77 drops the index of shard 1, with every key.

The command first waits until shard 1 has ended its transactions. So it is paused while the route is up for
that, and stores the list once the route is down again. The keepers meet both its edits without group 1.
"""

import signal
import subprocess
import sys
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must, tally

isolate()
KEYS, SIZE, SUBNET = 20_000, 1000, "10.99.0.1"
with ByHand(servers=5, shards=2, apart=True, fold_age_ms=200) as cluster:
    ip(f"addr add {SUBNET}/32 dev lo")
    must(
        cluster,
        "add-server",
        *(cluster.extra_server(listen=f"{SUBNET}:0")[1] for _ in range(5)),
        group=1,
        timeout_s=20,
    )
    cluster.load("put", "k", KEYS, SIZE)
    time.sleep(2)

    def route(verb):
        return [
            ip(f"route {verb} blackhole {SUBNET}/32", inside=cluster.inside[keeper])
            for keeper in cluster.keepers
            if not CONTROL
        ]

    status = cluster.status()
    for node in [
        cluster.node_at(s["address"])
        for s in status["servers"]
        if s["group"] == 0 and not s["homes"] + s["standbys"]
    ][:2]:
        cluster.kill(node), cluster.boot(node)
    time.sleep(3)
    print("before accept-loss:", tally(before := census(cluster, "get", "k", KEYS, SIZE, 1000)))
    if before.count("=") < KEYS * 0.6:
        sys.exit("the keys of shard 1 are not all among the readable")
    route("add")
    time.sleep(3)
    command = cluster.start("accept-loss", yes=True, timeout_s=30, stdout=subprocess.PIPE)
    command.stdout.readline()  # The list has been made.
    time.sleep(3)
    if command.poll() is None:
        command.send_signal(signal.SIGSTOP)
        route("del")
        time.sleep(5)
        route("add")
        time.sleep(3)
        command.send_signal(signal.SIGCONT)
    print(said := command.communicate()[0])
    if command.returncode:
        sys.exit(f"accept-loss exited with {command.returncode}: {said}")
    time.sleep(3)
    route("del")
    time.sleep(3)
    must(cluster, "wait", timeout_s=20)
    print("after it:", tally(after := census(cluster, "get", "k", KEYS, SIZE)))
gone = sum(then == "=" != now for then, now in zip(before, after))
verdict(
    not gone,
    f"{gone} of the {before.count('=')} keys that were readable when the loss was accepted have been deleted",
)
