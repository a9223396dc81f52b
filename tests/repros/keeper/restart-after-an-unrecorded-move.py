#!/usr/bin/env python3
"""Two restarts that `ok-to-stop` clears lose nothing, although a keeper is slow to record a block's move.

At 2+1, a drain moves a block to an empty server. The keepers lose their route to the standby for a few
seconds meanwhile, so no segment table shows the move yet. The empty server is restarted, and then a holder of
another block, each once `ok-to-stop` says yes. `--control` leaves the route alone.
"""

import json
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import census, must, tally

KEYS, SIZE = 100, 4000
BLOCK = KEYS * SIZE // 2


def tc(words):
    return subprocess.run(["tc", *words.split()], check=True, capture_output=True).stdout


def bytes_sent_to(node):
    return json.loads(tc(f"-s -j qdisc show dev {node}"))[0]["bytes"]


def restart_if_cleared(node):
    answer = cluster.run("ok-to-stop", cluster.addresses[node])
    print(f"{node}: {(answer.stdout + answer.stderr).decode().strip()}")
    if answer.returncode == 0:
        cluster.kill(node)
        cluster.boot(node)
        time.sleep(0.3)
    return answer.returncode == 0


isolate()
with ByHand(servers=6, apart=True, code="2+1", shards=1, silence_ms=8000) as cluster:
    if census(cluster, "put", "item:", KEYS, SIZE) != "=" * KEYS:
        sys.exit("the keys did not load")
    until(
        lambda: (now := cluster.status())["keys"] == KEYS and now["log_bytes"] == 0, 20, "the log is folded"
    )
    status = cluster.status()
    standby = cluster.node_at(status["shards"][0]["standbys"][0])
    others = sorted(
        (server for server in status["servers"] if not server["homes"] + server["standbys"]),
        key=lambda server: server["allocated_bytes"],
    )
    if [server["allocated_bytes"] > 0 for server in others] != [False, True, True, True]:
        sys.exit("the blocks are not on three of the servers without a copy")
    spare, drained, holder, _ = (cluster.node_at(server["address"]) for server in others)

    # The block then takes about 1.6 s to copy.
    tc(f"qdisc add dev {spare} root tbf rate 1mbit burst 16k limit 4m")
    cluster.start("drain", cluster.addresses[drained])
    until(lambda: bytes_sent_to(spare) > 80_000, 20, "the copy begins")
    if not CONTROL:
        cluster.cut(cluster.keepers, [standby])
        if bytes_sent_to(spare) >= BLOCK:
            sys.exit("the block was copied before the route was lost")
    tc(f"qdisc change dev {spare} root tbf rate 1gbit burst 1m limit 4m")
    until(lambda: bytes_sent_to(spare) >= BLOCK, 20, "the copy ends")
    time.sleep(0.2)
    if not restart_if_cleared(spare) and not CONTROL:
        sys.exit("the empty server was not cleared while the standby's stamp was new")
    restarted = restart_if_cleared(holder)
    cluster.heal()
    if not restarted:
        must(cluster, "ok-to-stop", cluster.addresses[holder], wait=True, timeout_s=30)
        restart_if_cleared(holder)
    time.sleep(10)
    letters = census(cluster, "get", "item:", KEYS, SIZE)
verdict(letters == "=" * KEYS, f"after two restarts that were cleared, {tally(letters)}")
