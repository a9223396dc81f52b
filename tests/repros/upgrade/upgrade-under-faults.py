#!/usr/bin/env python3
# Marks: long
"""A cluster of 0.4.0 with an archive rolls to this release under load and faults, and no answer is wrong.

It takes the manual's steps forward, back and forward again, with one random fault after each. Recorders of
both releases write one history, which must pass the checker, and games make synced purchases and trades.
Until `tessera upgrade` the commands are those of 0.4.0. At the end the power is cut, and the keys come back
from the archive and from the old release's backup. SOAK_SEED repeats the choice of faults.
"""

import os
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from lib import harness
from lib.archived import ARCHIVERS
from lib.earlier import programs_of
from lib.harness import isolate_with_package, verdict
from lib.shop import Shop
from lib.upgrade import install

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN
SEED = int(os.environ.get("SOAK_SEED", random.randrange(2**32)))
CLIENTS = 4


class Rolling(Shop):
    """Each node has a release of its own, which it keeps through a crash."""

    def __init__(self, **flags: Any) -> None:
        super().__init__(**flags)
        self.releases: dict[str, Path] = {}
        self.of_commands = OLD
        self.recorders: list[subprocess.Popen[bytes]] = []
        self.histories: list[Path] = []

    def boot(self, node: str, members: None = None) -> None:
        install(self, self.releases.get(node, OLD))
        super().boot(node, members)
        install(self, self.of_commands)

    def start_recorder(self, *flags: str) -> "subprocess.Popen[bytes]":
        self.histories.append(self.dir / f"{len(self.histories)}.history")
        words = "chaos", "record", "--one-machine", "--prefix=recorded:", "--keys=2000", *flags
        recorder: subprocess.Popen[bytes] = self.start(
            *words, client=len(self.histories), seed=SEED, history=self.histories[-1]
        )
        return recorder

    def end_recorder(self, recorder: "subprocess.Popen[bytes]") -> None:
        recorder.terminate()
        if recorder.wait(60):
            self.wrong.append(f"a recorder exited with {recorder.returncode}")

    def add_clients(self, release: Path, count: int) -> None:
        install(self, release)
        for _ in range(count):
            self.recorders.append(self.start_recorder("--rate=1000", "--seconds=86400"))
            self.start_game()
        install(self, self.of_commands)

    def roll_half_of_the_clients(self, release: Path) -> None:
        for me in self.playing()[: CLIENTS // 2]:
            self.stop_game(me)
            self.end_recorder(self.recorders.pop(0))
        self.add_clients(release, CLIENTS // 2)

    def roll_node(self, node: str, release: Path) -> None:
        if node in self.servers:
            self.must("ok-to-stop", self.addresses[node], "--wait", "--timeout-s", 60)
        self.releases[node] = release
        self.processes[node].terminate()
        self.processes[node].wait()
        self.boot(node)

    def settle(self, after: str) -> None:
        self.wait_whole(60)
        self.must("wait", "--timeout-s", 60)
        self.await_orders(after)

    def suffer_a_fault(self, dice: random.Random) -> str:
        home = self.node_at(dice.choice(self.status()["shards"])["home"])
        node = dice.choice(
            [home, home, *map(dice.choice, (self.servers, self.keepers, [*ARCHIVERS], self.etcds))]
        )
        pauses, seconds = dice.random() < 0.4, dice.uniform(0.1, 3)
        if pauses:
            self.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.processes[node].send_signal(signal.SIGCONT)
        else:
            self.kill(node)
            time.sleep(seconds)
            self.boot(node)
        return f"{node} was {'paused' if pauses else 'down'} for {seconds:.1f} s"

    def check_history(self) -> str:
        for recorder in self.recorders:
            self.end_recorder(recorder)
        if self.start_recorder("--sweep=get").wait(120):
            self.wrong.append("the last reading of the recorded keys failed")
        checked = self.run("chaos", "check", *self.histories)
        said: str = (checked.stdout + checked.stderr).decode().strip()
        if checked.returncode:
            self.wrong.append(said[-1500:])
        return said.splitlines()[-1]


def take_step(shop: Rolling, dice: random.Random, part: str, release: Path) -> None:
    if part == "clients":
        shop.roll_half_of_the_clients(release)
    else:
        shop.roll_node(part, release)
    step = f"{part} went to {'this release' if release == NEW else '0.4.0'}"
    shop.settle(step)
    fault = shop.suffer_a_fault(dice)
    print(f"{step}, and then {fault}", flush=True)
    shop.settle(fault)


def main() -> None:
    print("SOAK_SEED is", SEED, flush=True)
    dice, harness.BIN = random.Random(SEED), OLD
    with Rolling(shards=4, memory="512MiB") as shop:
        shop.open()
        shop.add_clients(OLD, CLIENTS)
        shop.await_orders("the start", 30)
        forward = [*shop.keepers, "clients", "clients", *ARCHIVERS]
        for release, parts in (NEW, forward), (OLD, forward[::-1]), (NEW, forward):
            for part in parts:
                take_step(shop, dice, part, release)
            shop.must("backup", shop.dir / "old.backup", "--overwrite")

        shop.of_commands = NEW
        install(shop, NEW)
        shop.must("archive", "--other-keys=backup")
        shop.must("upgrade")
        for server in shop.servers:
            take_step(shop, dice, server, NEW)
        shop.must("scrub")
        history = shop.check_history()
        shop.audit("after the upgrade")
        shop.audit_after_a_power_cut(shop.dir / "old.backup")
        orders = shop.orders()
    verdict(not shop.wrong, f"{len(shop.wrong)} faults in {orders} orders {shop.wrong[:3]}; {history}")


isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.
main()
