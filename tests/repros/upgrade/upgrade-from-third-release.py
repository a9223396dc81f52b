#!/usr/bin/env python3
"""This release leaves a cluster of 0.3.1 untouched, and takes it with all its data by way of 0.4.0.

First this release's keeper and commands are tried on it. Each must name the step, and etcd must not change.
After the changelog's steps every key has its value, expiry and request id, also once the indexes of format 3
have been rehashed and a home has died.
"""

import subprocess
import time

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.game import compile_game, finish_game, start_game
from lib.harness import isolate, until, verdict
from lib.membership import must
from lib.upgrade import install, leave_format_3, restart

OLD, NEW = programs_of("2aa71e1", "TESSERA_THIRD_RELEASE_BIN"), harness.BIN
LAST = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN")
KEYS, STEP = 50_000, b"`tessera upgrade` of release 0.4.0"


def all_of_etcd(cluster: ByHand) -> bytes:
    address = cluster.ips[cluster.etcds[0]] + ":2379"
    return subprocess.check_output(["etcdctl", "--endpoints", address, "get", "", "--prefix"])


def expect_to_be_left_untouched(cluster: ByHand) -> None:
    cluster.kill(*cluster.keepers)
    until(lambda: b"control/keeper/" not in all_of_etcd(cluster), 20, "etcd has dropped the killed keepers")
    before = all_of_etcd(cluster)
    install(cluster, NEW)
    cluster.boot("keeper-0")
    commands = (
        ["get", "item:1"],
        ["del", "item:1"],
        ["status"],
        ["tune", "--homes", 2],
        ["upgrade", "--force"],
    )
    for words in *commands, ["recover-etcd", "--force"], ["backup", cluster.dir / "backup"]:
        done = cluster.run(*words)
        if not done.returncode or STEP not in done.stdout + done.stderr:
            verdict(False, f"{words[0]} does not name the step: exit {done.returncode}, {done.stderr[-200:]}")
    until(lambda: STEP in (cluster.dir / "keeper-0.log").read_bytes(), 10, "the keeper names the step")
    time.sleep(6)
    if all_of_etcd(cluster) != before:
        verdict(False, "this release has changed etcd")
    install(cluster, OLD)
    restart(cluster, *cluster.keepers)
    cluster.wait_whole(60)


isolate()
harness.BIN = OLD
with ByHand(servers=6, code="4+1", shards=2, memory="512MiB") as cluster:
    game = compile_game(OLD, cluster.dir / "game")
    runs = [finish_game(start_game(cluster, OLD, game, "load", KEYS))]
    expect_to_be_left_untouched(cluster)
    leave_format_3(cluster, LAST, NEW)
    runs.append(finish_game(start_game(cluster, NEW, game, "verify", KEYS)))

    # The first indexes have a slot for each 4 KiB of the servers, so they must grow for so many keys.
    cluster.fill("more:", 6 * 512 * 1024 // 4, 1)
    must(cluster, "wait", timeout_s=60)
    restart(cluster, cluster.node_at(cluster.home()))
    cluster.wait_whole(60)
    runs.append(finish_game(start_game(cluster, NEW, game, "verify", KEYS)))
    must(cluster, "scrub")
faults = sum(run["failed"] + run["wrong"] for run in runs)
verdict(not faults, f"{faults} of {KEYS} keys lack their value, expiry or request id")
