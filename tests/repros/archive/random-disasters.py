#!/usr/bin/env python3
# Marks: long
"""One cluster lives through random disasters, each handled by the manual, and no synced write is lost.

Between them it is written to, backed up, split, and given other prefixes to archive. A disaster is a power
cut, one that takes etcd too, or the death of two servers. Some commands are killed and run again, and some
losses meet a second fault while they are open. After each, every key is compared with a model.

SOAK_SEED repeats the choices, and TESSERA_DISASTERS sets their number.
"""

import os
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from datetime import datetime, timezone
from typing import Any

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import isolate_with_package, until, verdict
from lib.model import Model, Value

SEED = int(os.environ.get("SOAK_SEED", random.randrange(2**32)))
DISASTERS = int(os.environ.get("TESSERA_DISASTERS", "12"))
PREFIXES = ["a:"], ["a:", "b:"], ["a:", "b:1"], [""]


class Retaining(Archived):
    other_keys = "backup"

    def command(self, *words: object, **flags: object) -> Any:
        return super().command(*words, **flags, **({"retain_hours": 1} if words[0] == "archiver" else {}))


class Operator:
    """Runs the manual's commands."""

    def __init__(self, cluster: Retaining, dice: random.Random) -> None:
        self.cluster, self.dice = cluster, dice
        self.counts = Counter[str]()
        self.backup = cluster.dir / "backup"
        self.folders: list[str] = []  # Of the archivers, one for each cluster that there has been.

    def fail(self, why: str) -> None:
        print((self.cluster.dir / "archivers.log").read_text()[-1500:])
        print(self.cluster.run("status", "--shards").stdout.decode())
        verdict(False, f"with SOAK_SEED={SEED}, {why}")

    def run(self, *words: object) -> tuple[int, str]:
        done = self.cluster.run(*words)
        said = (done.stdout + done.stderr).decode()
        print(" ", *(str(word)[-24:] for word in words), "->", done.returncode, repr(said[-300:]), flush=True)
        return done.returncode, said

    def must(self, *words: object) -> None:
        if self.run(*words)[0]:
            self.fail(f"{words[0]} was refused")

    def restore(self, *words: object) -> str:
        """It may be killed, and is then run again."""
        if self.dice.random() < 0.4:
            first = self.cluster.start("restore", *words)
            time.sleep(self.dice.choice([0.03, 0.1, 0.3, 1]) * self.dice.random())
            first.kill()
            self.counts["killed restores"] += first.wait() < 0
        code, said = self.run("restore", *words)
        if code and "--newer" in said:  # The backup is of a former cluster, and the clocks are right.
            words = *words, "--newer=backup"
            code, said = self.run("restore", *words)
        if code and "--allow-torn" in said:
            self.counts["demands for --allow-torn"] += 1
            code, said = self.run("restore", *words, "--allow-torn")
        # A killed try or a cold start may have ended the loss. If it is open, the model's check meets it.
        if code and "nothing awaits" not in said and "no key awaits" not in said:
            self.fail("a restore was refused")
        return said

    def choose_prefixes(self, prefixes: list[str]) -> None:
        chosen = ["--all"] if prefixes == [""] else [f"--prefix={prefix}" for prefix in prefixes]
        self.must("archive", *(f"--to={address}" for address in ARCHIVERS.values()), *chosen)
        found = {path.name for path in (self.cluster.dir / "archiver-0").iterdir() if path.is_dir()}
        self.folders += found - set(self.folders)

    def copies(self) -> list[str]:
        by_address = self.dice.random() < 0.6
        places = ARCHIVERS.values() if by_address else [self.cluster.dir / node for node in ARCHIVERS]
        return [f"{place}/{self.folders[-1]}" for place in places]

    def restore_all(self) -> None:
        archive = beside(self.copies())
        if not self.backup.exists():
            self.restore("--finish", "--without-backup", *archive)
        elif self.dice.random() < 0.7:
            self.restore(self.backup, *archive)
        else:
            self.restore_parts(archive)

    def restore_parts(self, archive: list[str]) -> None:
        for part in self.dice.sample(["1/2", "2/2"], 2):
            said = self.restore(self.backup, "--keep-existing", "--part", part, *archive)
        self.restore(*[self.backup] * ("BACKUP --finish" in said), "--finish", *archive)

    def restore_the_other_keys(self) -> None:
        words = [self.backup, "--keep-existing"] if self.backup.exists() else ["--finish", "--without-backup"]
        self.restore(*words)

    def accept_loss(self) -> bool:
        """Returns whether there was one."""
        return "loss is accepted" in self.run("accept-loss", "--yes")[1]

    def await_cold_start(self) -> None:
        """The archivers may leave it to the operator, if they say that they had fallen behind."""
        self.cluster.await_log("serves again", "fallen behind")
        log = self.cluster.dir / "archivers.log"
        for _ in range(100):
            if "serves again" in log.read_text():
                return
            time.sleep(0.1)
        self.counts["cold starts left to the operator"] += 1
        self.accept_loss()
        self.restore(*self.copies(), "--keep-existing")


class Life:
    def __init__(self, cluster: Retaining, dice: random.Random) -> None:
        self.cluster, self.dice = cluster, dice
        self.operator, self.model = Operator(cluster, dice), Model(dice)
        self.saved: dict[str, Value] = {}  # What the backup has.
        cluster.archive("a:")
        self.operator.choose_prefixes(self.model.prefixes)
        self.client = cluster.client()

    def sync(self) -> None:
        def succeeds() -> bool:
            try:
                self.client.sync("", since=self.client.stats()["loss_mark"], all_keys=True, timeout=5)
            except tessera.Error as error:
                print("  sync:", error)
                return False
            return True

        until(succeeds, 45, "a sync succeeds")
        self.model.note_sync()

    def check(
        self, of_archived: Callable[[str], Iterable[Value]], of_other: Callable[[str], Iterable[Value]]
    ) -> None:
        def allowed(key: str) -> Iterable[Value]:
            return (of_archived if self.model.is_archived(key) else of_other)(key)

        if wrong := self.model.find_wrong(self.client, allowed):
            self.operator.fail(f"{len(wrong)} keys are wrong, of prefixes {self.model.prefixes}: {wrong[:5]}")

    def latest(self, key: str) -> list[Value]:
        return [self.model.live[key]]

    def backed_up(self, key: str) -> list[Value]:
        return [self.saved.get(key)]

    def latest_or_backed_up(self, key: str) -> list[Value]:
        return self.latest(key) + self.backed_up(key)

    def synced_or_later(self, key: str) -> set[Value]:
        return self.model.since_sync[key]

    def restart(self, *nodes: str) -> None:
        """They all die before any is missed."""
        for node in nodes:
            self.cluster.processes[node].kill()
        self.cluster.kill(*nodes)
        for node in nodes:
            self.cluster.boot(node)

    def put_keys_back(self) -> None:
        self.sync()
        time.sleep(1.6)  # The archive keeps one line for each second.
        moment, then = datetime.now(timezone.utc), dict(self.model.live)
        time.sleep(0.2)
        self.model.write(self.client, 100)
        self.sync()
        at = moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        self.operator.must("restore", *self.operator.copies(), "--at", at, "--prefix=a:1", "--overwrite")
        self.check(lambda key: [then[key]] if key.startswith("a:1") else self.latest(key), self.latest)

    def pass_a_day(self) -> None:
        self.model.write(self.client, 250)
        event = self.dice.random()
        if event < 0.35:
            self.operator.must("backup", self.operator.backup, "--overwrite", "--threads", 1)
            self.saved = dict(self.model.live)
        elif event < 0.65:
            self.model.prefixes = self.dice.choice(PREFIXES)
            self.operator.choose_prefixes(self.model.prefixes)
        elif event < 0.72:
            self.operator.run("split", 2 * len(self.cluster.status()["shards"]))  # It may lack the room.
        elif event < 0.85:
            self.restart(self.dice.choice([*self.cluster.keepers, *ARCHIVERS]))
        else:
            self.put_keys_back()

    def cut_power(self) -> None:
        for _ in range(self.dice.choice([1, 2])):
            self.sync()
            self.cluster.cut_power()
            self.operator.await_cold_start()
            self.model.write_during_a_loss(self.client, 60)
        if self.model.prefixes != [""]:
            self.operator.restore_the_other_keys()
        self.check(self.latest, self.backed_up)

    def lose_etcd_too(self) -> None:
        self.client.close()
        self.cluster.lose_etcd_too()
        self.operator.restore_all()
        self.client = self.cluster.client()
        self.check(self.latest, self.backed_up)
        self.operator.choose_prefixes(self.model.prefixes)

    def lose_servers(self, addresses: list[str]) -> bool:
        self.restart(*map(self.cluster.node_at, addresses))
        time.sleep(4)
        return self.operator.accept_loss()

    def copies_of_an_index(self) -> list[str]:
        shard = self.dice.choice(self.cluster.status()["shards"])
        return [shard["home"], shard["standbys"][0]]

    def lose_blocks(self) -> None:
        until(lambda: b" 0 B to fold" in self.cluster.run("status").stdout, 60, "the log is folded")
        self.lose_some_keys(self.cluster.by_duty()[:2])

    def lose_an_index(self) -> None:
        self.lose_some_keys(self.copies_of_an_index())

    def lose_some_keys(self, addresses: list[str]) -> None:
        if not self.lose_servers(addresses):
            self.operator.counts["deaths that cost no key"] += 1
            return self.check(self.latest, self.latest)
        self.model.write_during_a_loss(self.client, 40)
        second = self.dice.choice([None, None, "keepers", "index", "power"])
        if second:
            print(f"  then a fault of the {second}", flush=True)
            self.operator.counts["faults in an open loss"] += 1
        if second == "keepers":
            self.restart(*self.cluster.keepers, *ARCHIVERS)
            time.sleep(3)
        elif second == "index":
            self.lose_servers(self.copies_of_an_index())
        elif second == "power":
            self.cluster.cut_power()
            time.sleep(9)
            if "serves again" not in (self.cluster.dir / "archivers.log").read_text():
                self.operator.accept_loss()
        self.operator.restore_all()
        loses_unsynced = second in ("index", "power")
        self.check(self.synced_or_later if loses_unsynced else self.latest, self.latest_or_backed_up)

    def live_through_a_disaster(self) -> None:
        for _ in range(self.dice.randint(1, 4)):
            self.pass_a_day()
        self.operator.must("wait", "--timeout-s", 60)
        self.model.write(self.client, 100)
        self.sync()
        disaster = self.dice.choice(
            2 * [self.cut_power, self.lose_blocks, self.lose_an_index] + [self.lose_etcd_too]
        )
        print(disaster.__name__, "with the prefixes", self.model.prefixes, flush=True)
        self.operator.counts[disaster.__name__] += 1
        disaster()


def main() -> None:
    print("SOAK_SEED is", SEED, flush=True)
    dice = random.Random(SEED)
    shape = {"shards": dice.choice([2, 3, 4]), "homes": dice.choice([1, 3, 6])}
    with Retaining(memory="768MiB", fold_age_ms=300, open_chunk_ms=500, **shape) as cluster:
        life = Life(cluster, dice)
        try:
            for _ in range(DISASTERS):
                life.live_through_a_disaster()
        except tessera.Error as error:
            life.operator.fail(f"a request failed: {error!r}")
    verdict(True, f"no key was wrong after {life.model.writes} writes and {dict(life.operator.counts)}")


tessera = isolate_with_package()
main()
