#!/usr/bin/env python3
"""An order that a restore has rolled back takes effect when it is sent again (docs/backup.md, "Restoring").

Each order is a transaction with a request id. It reads an archived key, and raises a level, which is not
archived. After a power cut, the cold start and the backup's restore, the game sends each order again. In the
control the level is the first of the two keys, as it also is if the library asks for that.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, until, verdict


tessera = isolate_with_package()
ARCHIVERS = {"archiver-0": "127.0.0.1:7200", "archiver-1": "127.0.0.1:7201"}


class Archived(ByHand):
    has_backup = True

    def boot(self, node, members=None):
        if node not in ARCHIVERS:
            return super().boot(node, members)
        words = self.command("archiver", dir=self.dir / node, listen=ARCHIVERS[node])
        words += ["--secret-file", self.dir / "secret", "--config", self.dir / "cluster.toml"]
        with open(self.dir / "archivers.log", "a") as log:
            self.processes[node] = self.spawn(*words, stdout=log, stderr=log)

    def must(self, *words):
        done = self.run(*words)
        if done.returncode:
            sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")

    def client(self):
        return tessera.Client(self.dir / "cluster.toml")

    def archive(self, *prefixes):
        for node in ARCHIVERS.keys() - self.processes.keys():
            self.boot(node)
        self.must("archive", *(f"--to={a}" for a in ARCHIVERS.values()), *(f"--prefix={p}" for p in prefixes))

    def cut_power(self, meanwhile=lambda: None):
        for process in self.processes.values():
            process.kill()
        self.kill(*self.processes)
        meanwhile()
        (self.dir / "archivers.log").write_text("")
        for node in self.processes:
            self.boot(node)

    def await_cold_start(self):
        until(lambda: "serves again" in (self.dir / "archivers.log").read_text(), 60, "the cold start")


def send_orders():
    """Returns how many of them ended as repeats."""
    repeats = 0
    with cluster.client() as client:
        for n in PLAYERS:
            keys = sorted([f"inventory:{n}", f"level:{n}"], reverse=CONTROL)

            def promote(items):
                return [tessera.Action.KEEP if i.value == b"pass" else str(int(i.value) + 1) for i in items]

            try:
                commit = client.transact(keys, promote, request_id=f"order-{n}")
            except tessera.Error as error:
                if "put no archived key first" not in error.message:
                    raise
                commit = client.transact(keys[::-1], promote, request_id=f"order-{n}")
            if not commit:
                sys.exit("an order was refused")
            repeats += commit.repeated
    return repeats


PLAYERS = range(20)

with Archived(shards=4) as cluster:
    cluster.other_keys = "backup"
    cluster.archive("inventory:")
    with cluster.client() as client:
        client.multi_put({f"inventory:{n}": "pass" for n in PLAYERS} | {f"level:{n}": "1" for n in PLAYERS})
    cluster.must("backup", cluster.dir / "monday.backup")
    send_orders()
    time.sleep(3)
    cluster.cut_power()
    cluster.await_cold_start()
    cluster.must("restore", cluster.dir / "monday.backup", "--keep-existing")
    repeats = send_orders()
    with cluster.client() as client:
        missing = sum(client.get(f"level:{n}") != b"2" for n in PLAYERS)
verdict(
    missing == 0, f"{missing} of {len(PLAYERS)} orders that ended OK had no effect; {repeats} were repeats"
)
