#!/usr/bin/env python3
"""The commands and the archivers of 0.4.0 go on working once the keepers are of this release.

Every upgrade passes through that state. The old commands must say that the cluster serves, and must back it
up. After a power cut the old archivers must load it. One server's clock is a second ahead, because a field
for that difference once made old programs see a lapse. The control restarts the keepers as they were.
"""

import time

from lib import harness
from lib.archived import Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate, verdict
from lib.upgrade import install, roll
from lib.wrong_clock import with_clock_ahead

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN
ROUNDS = 20


class Mixed(Archived):
    keepers_release = OLD

    def boot(self, node: str, members: None = None) -> None:
        if node == "memd-0":
            self.inside[node] = with_clock_ahead(self.dir, 1)
        install(self, self.keepers_release if node in self.keepers else OLD)
        super().boot(node, members)
        install(self, OLD)


isolate()
harness.BIN = OLD
with Mixed(servers=6, shards=6, homes=6, memory="512MiB") as cluster:
    cluster.archive("inventory:")
    cluster.keepers_release = OLD if CONTROL else NEW
    roll(cluster, OLD, *cluster.keepers)
    cluster.must("wait", "--timeout-s", 60)
    denials = refusals = 0
    for n in range(ROUNDS):
        denials += not cluster.status()["serving"]
        refusals += (
            cluster.run("ok-to-stop", cluster.addresses["memd-0"], wait=True, timeout_s=3).returncode != 0
        )
        cluster.must("put", f"match:{n}", "tick")
        time.sleep(0.5)
    for words in ("scrub",), ("tune", "--homes", 3), ("archive",), ("backup", cluster.dir / "backup"):
        cluster.must(*words)
    cluster.must("put", "inventory:ann", "sword", "--sync")

    cluster.cut_power()
    cluster.await_cold_start()
    cluster.must("restore", cluster.dir / "backup", "--keep-existing")
    found = [cluster.run("get", key).stdout for key in ("inventory:ann", "match:0")]
verdict(
    not denials and not refusals and found == [b"sword", b"tick"],
    f"of {ROUNDS} calls, status denied service in {denials} and ok-to-stop refused in {refusals};"
    f" after the power cut the keys were {found}",
)
