"""Random writes through the Python package, and what each key may hold afterwards."""

import random
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

KEYS = [f"{prefix}:{n}" for prefix in "abc" for n in range(400)]
REPEATED_ORDERS = 150

Value = bytes | None


class Model:
    """The keys that start with `a:` must always be archived. Call isolate_with_package() first."""

    def __init__(self, dice: random.Random) -> None:
        self.dice, self.tessera = dice, sys.modules["tessera"]
        self.prefixes = ["a:"]  # Those that are archived.
        self.live: dict[str, Value] = dict.fromkeys(KEYS)
        self.since_sync: dict[str, set[Value]] = {key: {None} for key in KEYS}
        self.orders: list[tuple[str, str]] = []  # A purse, and the request id of an addition to it.
        self.writes = 0

    def is_archived(self, key: str) -> bool:
        return key.startswith(tuple(self.prefixes))

    def note(self, key: str, value: Value) -> None:
        self.live[key] = value
        self.since_sync[key].add(value)

    def note_sync(self) -> None:
        self.since_sync = {key: {value} for key, value in self.live.items()}

    def write_once(self, client: Any, keys: list[str]) -> None:
        self.writes += 1
        key, kind = self.dice.choice(keys), self.dice.random()
        value = b"%d;" % self.writes + b"x" * self.dice.choice([0, 100, 3000])
        request_id = f"write-{self.writes}"
        if kind < 0.5:
            client.put(key, value, ttl=5000 if kind < 0.1 else None)
            self.note(key, value)
        elif kind < 0.75:
            client.delete(key)
            self.note(key, None)
        elif kind < 0.9:
            other = self.dice.choice(
                [k for k in keys if k != key and self.is_archived(k) == self.is_archived(key)]
            )
            steps = [self.tessera.Step.put(key, value), self.tessera.Step.delete(other)]
            if client.commit(steps, request_id=request_id if kind < 0.8 else None):
                self.note(key, value)
                self.note(other, None)
        else:
            purse = f"a:purse{self.dice.randrange(20)}"
            client.increment(purse, 1, request_id=request_id)
            self.orders.append((purse, request_id))

    def write(self, client: Any, count: int) -> None:
        for _ in range(count):
            self.write_once(client, KEYS)

    def write_during_a_loss(self, client: Any, count: int) -> None:
        """Only to archived keys. A write may be refused, but its outcome must be known."""
        archived = list(filter(self.is_archived, KEYS))
        for _ in range(count):
            try:
                self.write_once(client, archived)
            except self.tessera.Error as error:
                if isinstance(error, self.tessera.OutcomeUnknown):
                    raise

    def find_wrong(self, client: Any, allowed: Callable[[str], Iterable[Value]]) -> list[str]:
        """Reads every key, and takes on what it finds. It also repeats the last orders, each of which must
        have counted once by then.
        """
        wrong = []
        for key, value in zip(KEYS, client.multi_get(KEYS)):
            if value not in allowed(key):
                wrong.append(f"{key} is {value and value[:8]!r}, not {[v and v[:8] for v in allowed(key)]}")
            self.note(key, value)
        for purse, request_id in self.orders[-REPEATED_ORDERS:]:
            client.increment(purse, 1, request_id=request_id)
        for purse, count in Counter(purse for purse, _ in self.orders).items():
            if (found := client.get(purse)) != b"%d" % count:
                wrong.append(f"{purse} is {found!r}, not {count}")
        return wrong
