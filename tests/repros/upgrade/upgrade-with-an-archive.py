#!/usr/bin/env python3
# Marks: long
"""A cluster of 0.4.0 with an archive and a backup takes this release under load (CHANGELOG.md, "Upgrading").

Games make purchases and trades, sync each, and record the confirmed ones. The keepers, the games and the
archivers are replaced one by one. Then the power is cut, and the keys come back from the archive and from the
old release's backup. Both times the cluster must have just what the records say. In the control every program
is new from the start.
"""

import os
import subprocess
import sys
from collections import Counter

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, checkout_of, isolate_with_package, until, verdict

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
tessera = isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.
ARCHIVERS = {"archiver-0": "127.0.0.1:7200", "archiver-1": "127.0.0.1:7201"}
PURSES, PROFILES = 8, {f"profile:{n}": b"level %d" % n for n in range(200)}

# It repeats each order until it is synced, prints its number, and goes on until its input is closed.
GAME = """
import itertools, select, sys, time, tessera
me, client = int(sys.argv[1]), tessera.Client()

def number(item):
    return int(item.value) if item else 0

def require(holds, what):
    if not holds:
        print("wrong:", what, "in order", n, flush=True)

def trade(items):
    count, payer, payee = map(number, items[:3])
    sword = tessera.Expiring("sword", time.time() + 3600)
    return [str(count + 1), str(payer - n), str(payee + n), tessera.Action.REMOVE, sword]

def bet(items):
    return [tessera.Action.KEEP, str(number(items[1]) - 1), str(number(items[2]) + 1)]

for n in itertools.count(1):
    payer, payee = (me + n) % 8, (me + n + 1 + n % 7) % 8
    keys = [f"inv:trades:{me}", f"inv:gold:{payer}", f"inv:gold:{payee}"]
    keys += [f"inv:sword:{me}:{n - 1}", f"inv:sword:{me}:{n}"]
    while True:
        try:
            mark = client.stats()["loss_mark"]
            gems = client.increment(f"inv:gems:{me}", 1, request_id=f"order-{n}")
            require(gems == n, f"{gems} gems")
            client.sync(f"inv:gems:{me}", since=mark)
            require(client.transact(keys, trade, request_id=f"trade-{n}"), "a refusal")
            client.sync(keys[n % 3], since=mark)
            break
        except tessera.Error as error:
            print("error:", error, flush=True)
            time.sleep(0.1)
    print(n, flush=True)
    try:
        require(client.get(f"profile:{n % 200}") == b"level %d" % (n % 200), "a profile")
        client.transact([keys[0], f"match:chips:{payer}", f"match:chips:{payee}"], bet, timeout=1)
    except tessera.Error as error:
        print("error:", error, flush=True)
    if select.select([sys.stdin], [], [], 0.02)[0]:
        break
"""


class Shop(ByHand):
    has_backup = True

    def __init__(self, **flags):
        super().__init__(**flags)
        self.games, self.wrong = [], []

    def use(self, release):
        """For whatever starts from now on."""
        harness.BIN, self.tessera = release, str(release / "tessera")

    def boot(self, node, members=None):
        if node not in ARCHIVERS:
            return super().boot(node, members)
        words = self.command("archiver", dir=self.dir / node, listen=ARCHIVERS[node], retain_hours=1)
        words += ["--secret-file", self.dir / "secret", "--config", self.dir / "cluster.toml"]
        with open(self.dir / f"{node}.log", "a") as log:
            self.processes[node] = self.spawn(*words, stdout=log, stderr=log)

    def must(self, *words):
        done = self.run(*words)
        if done.returncode:
            sys.exit(f"{words[0]} exited with {done.returncode}: {done.stderr[-300:]}")

    def open(self):
        for node in ARCHIVERS:
            self.boot(node)
        self.must("archive", "--prefix", "inv:", *(f"--to={address}" for address in ARCHIVERS.values()))
        store = harness.Resp(self.gateway())
        if set(store.all(("SET", *pair) for pair in PROFILES.items())) != {"OK"}:
            sys.exit("the profiles did not load")
        self.children[-1].kill()

    def start_game(self):
        env = dict(self.env, LD_LIBRARY_PATH=str(harness.BIN.parent / "lib"))
        env["PYTHONPATH"] = str(checkout_of(harness.BIN) / "python")
        me = len(self.games)
        with open(self.dir / f"game-{me}", "w") as record:
            words = (sys.executable, "-B", "-c", GAME, me)
            self.games.append(self.spawn(*words, env=env, stdin=subprocess.PIPE, stdout=record))

    def record(self, me):
        return (self.dir / f"game-{me}").read_text().splitlines()

    def confirmed(self, me):
        return sum(line.isdigit() for line in self.record(me))

    def playing(self):
        return [me for me, game in enumerate(self.games) if not game.stdin.closed]

    def await_orders(self, after, count=10):
        for me, before in [(me, self.confirmed(me)) for me in self.playing()]:
            until(lambda: self.confirmed(me) >= before + count, 60, f"orders are confirmed after {after}")

    def stop_game(self, me):
        self.games[me].stdin.close()
        if self.games[me].wait(60):
            self.wrong.append(f"game {me} exited with {self.games[me].returncode}")

    def audit(self, when):
        """The games must have stopped."""
        expected, gold = dict(PROFILES), Counter()
        for me in range(len(self.games)):
            self.wrong += [line for line in self.record(me) if line.startswith("wrong")]
            last = self.confirmed(me)
            expected |= dict.fromkeys((f"inv:trades:{me}", f"inv:gems:{me}"), b"%d" % last)
            expected[f"inv:sword:{me}:{last}"] = b"sword"
            for n in range(1, last + 1):
                gold.update({(me + n) % PURSES: -n, (me + n + 1 + n % 7) % PURSES: n})
        expected |= {f"inv:gold:{purse}": b"%d" % sum for purse, sum in gold.items()}
        with tessera.Client(self.dir / "cluster.toml") as client:
            found = {entry.key.decode(): entry.value for entry in client.scan("", values=True)}
        if chips := sum(int(found.pop(f"match:chips:{purse}", 0)) for purse in range(PURSES)):
            self.wrong.append(f"{when}, the chips are off by {chips}")
        for key in sorted(expected.keys() | found.keys()):
            if found.get(key) != expected.get(key):
                self.wrong.append(f"{when}, {key} is {found.get(key)} and not {expected.get(key)}")


shop = Shop(shards=4)
shop.use(NEW if CONTROL else OLD)
with shop:
    shop.open()
    for _ in range(3):
        shop.start_game()
    shop.await_orders("the start", 30)
    shop.must("backup", shop.dir / "old.backup")

    shop.use(NEW)
    for node in [*shop.keepers, *shop.playing(), *ARCHIVERS]:
        if node in shop.processes:
            shop.processes[node].terminate()
            shop.processes[node].wait()
            shop.boot(node)
            shop.wait_whole(60)
        else:
            shop.stop_game(node)
            shop.start_game()
        shop.await_orders(f"the restart of {node}", 30)
    shop.must("backup", shop.dir / "new.backup")
    for me in shop.playing():
        shop.stop_game(me)
    shop.audit("after the upgrade")

    shop.start_game()
    shop.await_orders("the upgrade", 30)
    for process in shop.processes.values():
        process.kill()
    shop.kill(*shop.processes)
    for node in shop.processes:
        shop.boot(node)
    logs = [shop.dir / f"{node}.log" for node in ARCHIVERS]
    until(lambda: any("serves again" in log.read_text() for log in logs), 90, "the cold start")
    shop.await_orders("the cold start", 2)
    shop.must("restore", shop.dir / "old.backup", "--keep-existing")
    shop.await_orders("the restore")
    shop.stop_game(*shop.playing())
    shop.audit("after the power cut")
    orders = sum(map(shop.confirmed, range(len(shop.games))))
verdict(not shop.wrong, f"{len(shop.wrong)} faults in {orders} purchases and as many trades {shop.wrong[:3]}")
