#!/usr/bin/env python3
"""`accept-loss --yes` deletes only keys that were unreadable, even if a server is silent for a moment
while it runs.

Promises O30 ("exactly those keys"), C21 and B1. Two servers that hold only blocks die and are replaced,
and the operator accepts the loss. While the command runs, one further server (the home) is paused for 3
s, and wakes with all its data. With `--copies`, a home and its standby are paused for 2 s instead.
`--control` has the same pause just before the command.

The command only raises a counter (src/cli/admin_commands.cpp:102). Until a shard has answered it, the
keeper gives up whatever it cannot read at that moment, and starts again after each change of view:
records on any server that is down (src/upkeep/losses.cpp:137, :152-160), or the whole index
(src/upkeep/worker.cpp:77). A shard takes about 0.1 ms a key to answer, which is hours at the brief's
size.
"""

import os
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, until, verdict

KEYS, SIZE, COPIES = 300_000, 200, "--copies" in sys.argv


def pause(addresses, seconds):
    pids = [cluster.pids[cluster.node_at(address)] for address in addresses]
    for number, wait in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0):
        for pid in pids:
            os.kill(pid, number)
        time.sleep(wait)


with Cluster(memory="512MiB") as cluster:
    cluster.fill("item:", KEYS, SIZE)
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the logs are folded")
    status = cluster.status()
    copies = [status["shards"][0]["home"], *status["shards"][0]["standbys"]]
    fullest = sorted(status["servers"], key=lambda server: -server["allocated_bytes"])
    holders = [server["address"] for server in fullest if server["address"] not in copies]
    for victim in [cluster.signal(cluster.node_at(address)) for address in holders[:2]]:
        cluster.run("start", victim, dir=cluster.dir)

    def hiccup():
        return pause(copies, 2) if COPIES else pause(copies[:1], 3)

    if CONTROL:
        hiccup()
    time.sleep(3)
    before = cluster.load("get", "item:", KEYS, SIZE)
    accept = cluster.spawn(
        *cluster.command("accept-loss", yes=True, timeout_s=60),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    if not CONTROL:
        hiccup()
    print(accept.communicate()[0].decode(), end="")
    cluster.run("wait", timeout_s=20)
    after = cluster.load("get", "item:", KEYS, SIZE)
verdict(
    after["not_right"] <= before["not_right"],
    (
        f"of {before['asked']} keys, {before['not_right']} were unreadable when the loss was accepted, and"
        f" {after['absent']} are absent now"
    ),
)
