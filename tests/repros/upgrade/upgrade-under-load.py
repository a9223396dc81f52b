#!/usr/bin/env python3
# Marks: quiet
"""A cluster of 0.4.0 rolls to this release while games play, with a rollback and dead homes on the way.

No request fails or waits over 1 s, and every key, expiry and request id is kept. The games are one program,
compiled against the old headers, which runs with either release's library. An old keeper and an old gateway
remain as format 5 comes, and do no harm. TESSERA_UPGRADE_KEYS sets the number of keys.
"""

import os
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.game import Totals, compile_game, finish_game, start_game
from lib.harness import Resp, isolate, verdict
from lib.membership import must
from lib.upgrade import install, restart

KEYS = int(os.environ.get("TESSERA_UPGRADE_KEYS", "200000"))
OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN


def use_gateway(store: Resp, name: str, ended: threading.Event) -> Totals:
    totals = dict.fromkeys(("requests", "failed", "wrong", "longest_s"), 0.0)
    while not ended.wait(0.01):
        began, value = time.monotonic(), b"%d" % totals["requests"]
        stored, found = store.all([("SET", name, value), ("GET", name)])
        totals["longest_s"] = max(totals["longest_s"], time.monotonic() - began)
        totals["requests"] += 2
        totals["failed"] += stored != "OK" or isinstance(found, str)
        totals["wrong"] += stored == "OK" and not isinstance(found, str) and found != value
    return totals


class Fleet:
    """The programs that use a cluster, and all that they have seen."""

    def __init__(self, cluster: ByHand) -> None:
        self.cluster, self.game = cluster, compile_game(OLD, cluster.dir / "game")
        self.running: list[Callable[[], Totals]] = []
        self.ended: list[Totals] = []
        self.pool, self.started = ThreadPoolExecutor(), 0

    def add_game(self, release: Path) -> None:
        self.started += 1
        game = start_game(self.cluster, release, self.game, "play", KEYS, f"game-{self.started}")
        if not game.stdout or not game.stdout.readline():
            verdict(False, "a game cannot start")
        self.running.append(lambda: finish_game(game))

    def add_gateway(self, release: Path) -> None:
        self.started += 1
        install(self.cluster, release)
        store, gateway = Resp(self.cluster.gateway(threads=2)), self.cluster.children[-1]
        ended = threading.Event()
        using = self.pool.submit(use_gateway, store, f"gateway-{self.started}", ended)

        def finish() -> Totals:
            ended.set()
            totals = using.result()
            gateway.terminate()
            gateway.wait()
            return totals

        self.running.append(finish)

    def end_oldest(self) -> None:
        self.ended.append(self.running.pop(0)())

    def roll_clients(self, release: Path) -> None:
        """Each new one starts before the one that it replaces ends."""
        replaces = bool(self.running)
        for add in self.add_game, self.add_game, self.add_game, self.add_gateway:
            add(release)
            time.sleep(0.5)
            if replaces:
                self.end_oldest()

    def roll_keeper(self, node: str, release: Path) -> None:
        install(self.cluster, release)
        self.cluster.processes[node].terminate()
        self.cluster.processes[node].wait()
        self.cluster.boot(node)
        time.sleep(3)

    def kill_a_home(self) -> None:
        """It comes back empty, in the release that it had."""
        install(self.cluster, NEW)
        home = self.cluster.node_at(self.cluster.home())
        install(self.cluster, OLD)
        restart(self.cluster, home)
        install(self.cluster, NEW)
        time.sleep(2)
        must(self.cluster, "wait", timeout_s=300)


def expect_refusal_to_upgrade(cluster: ByHand, name: str) -> None:
    install(cluster, NEW)
    done = cluster.run("upgrade")
    print(done.stdout.decode(), end="")
    if done.returncode != 1 or name.encode() not in done.stdout:
        verdict(False, f"the upgrade does not name {name}: exit {done.returncode}, {done.stderr!r}")


def expect_old_programs_to_be_fenced(cluster: ByHand) -> None:
    """A forgotten keeper and gateway run through the upgrade. The gateway then fails, and changes nothing."""
    install(cluster, OLD)
    cluster.spawn(*cluster.command("keeper", name="forgotten"), stderr=subprocess.DEVNULL)
    store = Resp(cluster.gateway(threads=1, timeout_ms=1000))
    store("SET", "fenced", "before")
    expect_refusal_to_upgrade(cluster, "keeper forgotten")
    must(cluster, "upgrade", force=True)
    must(cluster, "put", "fenced", "after")
    replies = [store("GET", "fenced"), store("SET", "fenced", "by the old one"), store("DEL", "item:1")]
    install(cluster, OLD)
    commands = ["get", "fenced"], ["tune", "--homes", "2"], ["recover-etcd", "--force"], ["create"]
    codes = [cluster.run(*words).returncode for words in commands]
    install(cluster, NEW)
    if not all(isinstance(reply, harness.Refused) for reply in replies) or not all(codes):
        verdict(False, f"old programs are not fenced: {replies}, exit codes {codes}")
    if must(cluster, "get", "fenced") != "after":
        verdict(False, "an old gateway has written")


def upgrade(fleet: Fleet) -> None:
    cluster = fleet.cluster
    fleet.roll_clients(OLD)
    for release in NEW, OLD, NEW:
        print("rolling to", "this build" if release == NEW else "0.4.0", flush=True)
        fleet.roll_keeper(cluster.keepers[0], release)
        if release == OLD:
            fleet.kill_a_home()
        fleet.roll_keeper(cluster.keepers[1], release)
        if release == NEW and not fleet.ended:
            fleet.kill_a_home()
            expect_refusal_to_upgrade(cluster, "connections to " + cluster.addresses[cluster.servers[0]])
        fleet.roll_clients(release)
    print(must(cluster, "upgrade", check=True))
    expect_old_programs_to_be_fenced(cluster)
    print(must(cluster, "upgrade"))
    time.sleep(3)
    fleet.kill_a_home()
    must(cluster, "scrub")


def check_upgrade() -> None:
    harness.BIN = OLD
    memory = f"{max(1024, KEYS * 90 >> 20)}MiB"
    with ByHand(servers=6, code="4+1", memory=memory, shards=4) as cluster:
        fleet = Fleet(cluster)
        if (loaded := finish_game(start_game(cluster, OLD, fleet.game, "load", KEYS)))["failed"]:
            raise SystemExit(f"the keys did not load: {loaded}")
        try:
            upgrade(fleet)
        finally:
            while fleet.running:
                fleet.end_oldest()
            print("longest waits:", *(f"{each['longest_s']:.2f}" for each in fleet.ended))
        kept = finish_game(start_game(cluster, NEW, fleet.game, "verify", KEYS))
        gold = sum(int(must(cluster, "get", f"gold:{n}")) for n in range(16))
        status = cluster.status()
    seen = {name: int(sum(each.get(name, 0) for each in fleet.ended)) for name in loaded}
    longest = max(each["longest_s"] for each in fleet.ended)
    faults = seen["failed"] + seen["wrong"] + kept["failed"] + kept["wrong"]
    verdict(
        not faults and longest <= 1 and gold == seen["added"] and status["whole"],
        (
            f"of {seen['requests']} requests, {seen['failed']} failed and {seen['wrong']} were wrong;"
            f" the longest waited {longest:.2f} s; {seen['added']} additions gave {gold};"
            f" {kept['failed'] + kept['wrong']} of {KEYS} keys lack their value, expiry or request id"
        ),
    )


isolate()
check_upgrade()
