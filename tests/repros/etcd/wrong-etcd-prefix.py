#!/usr/bin/env python3
"""A command whose file names one cluster's servers, and another's place in etcd, changes nothing in the
other cluster.

Two clusters share an etcd, as the manual allows, and a copy of the second's file lacks its etcd_prefix.
Each has two servers out: the second's are dead, and the first's are only paused. The operator accepts
the second's loss.

On 7f6d071, src/cli/admin.cpp:60 edits etcd's cluster without comparing its id with the servers'.
"""

import json
import os
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, value_of, verdict

isolate()
KEYS = 20_000
with ByHand() as first:
    second_file, servers = first.dir / "second.toml", [first.extra_server() for _ in range(6)]
    without_prefix = f'secret_file = "secret"\netcd = ["{first.ips["etcd-0"]}:2379"]\n' + "".join(
        f'[[server]]\naddress = "{address}"\n' for _, address in servers
    )
    second_file.write_text('etcd_prefix = "staging/"\n' + without_prefix)
    first.spawn(*first.command("keeper", config=second_file), stderr=subprocess.DEVNULL)
    first.run("create", config=second_file, timeout_s=15).check_returncode()
    second_shard = json.loads(first.run("status", config=second_file, json=True).stdout)["shards"][0]

    store = Resp(first.gateway(unordered=True))
    store.all(("SET", f"item:{n}", value_of("item", n, 1200)) for n in range(KEYS))
    shard = first.status()["shards"][0]
    paused = [first.pids[first.node_at(address)] for address in (shard["home"], *shard["standbys"])]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    for process, address in servers:
        if address in (second_shard["home"], *second_shard["standbys"]):
            process.kill()
    time.sleep(3)

    if not CONTROL:
        second_file.write_text(without_prefix)
    accept = first.run("accept-loss", config=second_file, yes=True, timeout_s=5)
    time.sleep(3)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    first.run("wait", timeout_s=15)
    gone = sum(
        got != value_of("item", n, 1200)
        for n, got in enumerate(store.all(("GET", f"item:{n}") for n in range(KEYS)))
    )
verdict(
    not gone,
    (
        f"accept-loss for the second cluster exited with {accept.returncode}, and the first lost {gone} of"
        f" {KEYS} keys"
    ),
)
