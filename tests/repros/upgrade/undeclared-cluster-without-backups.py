#!/usr/bin/env python3
"""A cluster of 0.4.0 that takes no backups gets through a power cut before its choice (CHANGELOG.md).

After the first cut the operator runs the command that the archiver's log names. Before the second the
archivers get `--no-backup`, and nobody acts. The control declares `--other-keys absent`, and does neither.
"""

from lib import harness
from lib.archived import ARCHIVERS, Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN


class Cluster(Archived):
    other_keys = None
    archiver_flags: tuple[str, ...] = ()

    def command(self, *words, **flags):
        return super().command(*words, *self.archiver_flags * (words[0] == "archiver"), **flags)

    def cut_and_start_cold(self) -> None:
        self.archive("inventory:")
        self.cut_power()
        self.await_cold_start()

    def serves(self, match: str) -> bool:
        has_sword = self.run("get", "inventory:ann").stdout == b"sword"
        return has_sword and self.run("put", match, "begun").returncode == 0


isolate()
harness.BIN = OLD
with Cluster(shards=2) as cluster:
    cluster.archive("inventory:")
    cluster.must("put", "inventory:ann", "sword", "--sync")
    roll(cluster, NEW, *cluster.keepers, *ARCHIVERS)
    if CONTROL:
        cluster.must("archive", "--other-keys=absent")
    cluster.cut_and_start_cold()
    if not CONTROL:
        cluster.await_log("`tessera restore --finish --without-backup`")
        cluster.must("restore", "--finish", "--without-backup")
        cluster.archiver_flags = ("--no-backup",)
    served = [cluster.serves("match:1")]
    cluster.cut_and_start_cold()
    served.append(cluster.serves("match:2"))
verdict(all(served), f"whether a match could start after each cut: {served}")
