"""A cluster with an archive, whose games make synced purchases and trades and record the confirmed ones.

Call isolate_with_package() first. A game runs with the package of the release that is installed as it starts.
"""

import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from lib import harness
from lib.archived import Archived
from lib.harness import checkout_of, until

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


class Shop(Archived):
    def __init__(self, **flags: Any) -> None:
        super().__init__(**flags)
        self.games: list[subprocess.Popen[bytes]] = []
        self.wrong: list[str] = []

    def open(self) -> None:
        self.archive("inv:")
        store = harness.Resp(self.gateway())
        if set(store.all(("SET", *pair) for pair in PROFILES.items())) != {"OK"}:
            sys.exit("the profiles did not load")
        self.children[-1].kill()

    def start_game(self) -> None:
        env = dict(self.env, LD_LIBRARY_PATH=str(harness.BIN.parent / "lib"))
        env["PYTHONPATH"] = str(checkout_of(harness.BIN) / "python")
        me = len(self.games)
        with open(self.dir / f"game-{me}", "w") as record:
            words = (sys.executable, "-B", "-c", GAME, me)
            self.games.append(self.spawn(*words, env=env, stdin=subprocess.PIPE, stdout=record))

    def record(self, me: int) -> list[str]:
        return (self.dir / f"game-{me}").read_text().splitlines()

    def confirmed(self, me: int) -> int:
        return sum(line.isdigit() for line in self.record(me))

    def orders(self) -> int:
        return sum(map(self.confirmed, range(len(self.games))))

    def playing(self) -> list[int]:
        return [me for me, game in enumerate(self.games) if game.poll() is None]

    def await_orders(self, after: str, count: int = 10) -> None:
        for me, before in [(me, self.confirmed(me)) for me in self.playing()]:
            try:
                until(lambda: self.confirmed(me) >= before + count, 60, f"orders are confirmed after {after}")
            except SystemExit:
                print(f"game {me} had {before} orders, and ends with {self.record(me)[-5:]}")
                print(self.run("status").stdout.decode(), self.run("archive").stdout.decode())
                raise

    def stop_game(self, me: int) -> None:
        self.games[me].communicate(timeout=60)

    def stop_games(self) -> None:
        for me in self.playing():
            self.stop_game(me)

    def audit(self, when: str) -> None:
        """Stops the games. The cluster must have just what their records say."""
        self.stop_games()
        expected, gold = dict(PROFILES), Counter[int]()
        for me, game in enumerate(self.games):
            if game.returncode:
                self.wrong.append(f"game {me} exited with {game.returncode}")
            self.wrong += [line for line in self.record(me) if line.startswith("wrong")]
            last = self.confirmed(me)
            expected |= dict.fromkeys((f"inv:trades:{me}", f"inv:gems:{me}"), b"%d" % last)
            expected[f"inv:sword:{me}:{last}"] = b"sword"
            for n in range(1, last + 1):
                gold.update({(me + n) % PURSES: -n, (me + n + 1 + n % 7) % PURSES: n})
        expected |= {f"inv:gold:{purse}": b"%d" % sum for purse, sum in gold.items()}
        with self.client() as client:
            scans = (client.scan(prefix, values=True) for prefix in ("inv:", "match:", "profile:"))
            found = {entry.key.decode(): entry.value for scan in scans for entry in scan}
        if chips := sum(int(found.pop(f"match:chips:{purse}", 0)) for purse in range(PURSES)):
            self.wrong.append(f"{when}, the chips are off by {chips}")
        for key in sorted(expected.keys() | found.keys()):
            if found.get(key) != expected.get(key):
                self.wrong.append(f"{when}, {key} is {found.get(key)!r} and not {expected.get(key)!r}")

    def audit_after_a_power_cut(self, backup: Path) -> None:
        """A game plays through the cut. The keys come back from the archive, and then from that backup."""
        self.start_game()
        self.await_orders("the audit", 30)
        self.cut_power()
        self.await_cold_start()
        self.await_orders("the cold start", 2)
        self.must("restore", backup, "--keep-existing")
        self.await_orders("the restore")
        self.audit("after the power cut")
