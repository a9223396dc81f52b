"""Holds the requests that the library has refused as busy, and offers them again until their deadlines.

The oldest go first. But those that one shard has refused stand aside in a queue for it, so that it holds up
no other. The requests on one key always keep their order. As in the pump, each step can be done again after a
signal's exception.
"""

import heapq
import itertools
import re
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from . import _abi
from ._results import Error

Submit = Callable[[], Error | None]
"""Returns the library's refusal if that is busy, but not after the deadline."""

BEHIND_A_CANCELLED_WRITE = "it follows the cancelled write"  # Each such write has a queue too.

_SHARD = re.compile(rf"shard \d+:|{BEHIND_A_CANCELLED_WRITE} \d+")


@dataclass(slots=True, eq=False)
class _Held:
    number: int
    keys: list[bytes]
    submit: Submit | None  # None once it has gone.


_Queue = list[tuple[int, _Held]]  # A heap.


class Backlog:
    def __init__(self) -> None:
        self._lines: dict[bytes, deque[_Held]] = {}  # By key.
        self._ready: _Queue = []
        self._aside: dict[str, _Queue] = {}
        self._deadlines: list[tuple[float, int, _Held]] = []
        self._numbers = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._deadlines)

    def add(self, request: _abi.Request, deadline: float, submit: Submit) -> None:
        held = _Held(next(self._numbers), request.keys, submit)
        heapq.heappush(self._deadlines, (deadline, held.number, held))
        heapq.heappush(self._ready, (held.number, held))
        for key in held.keys:
            self._lines.setdefault(key, deque()).append(held)

    def offer(self) -> None:
        for queue in (*sorted(filter(None, self._aside.values()), key=lambda each: each[0][0]), self._ready):
            if not self._offer_from(queue):
                break
        self._aside = {cause: queue for cause, queue in self._aside.items() if queue}
        while self._deadlines:
            deadline, _, held = self._deadlines[0]
            if held.submit:
                if deadline > time.monotonic() or held.submit():
                    break
                self._remove(held)
            heapq.heappop(self._deadlines)

    def _offer_from(self, queue: _Queue) -> bool:
        """False if the client takes no more, for any shard."""
        while queue:
            _, held = queue[0]
            # One that is behind another comes back when that has gone.
            if held.submit and all((self._first_in(key) or held).number >= held.number for key in held.keys):
                if not (refusal := held.submit()):
                    self._remove(held)
                elif not (shard := _SHARD.match(refusal.message)):
                    return False
                elif (aside := self._aside.setdefault(shard[0], [])) is queue:
                    break
                else:
                    heapq.heappush(aside, queue[0])
            heapq.heappop(queue)
        return True

    def _remove(self, held: _Held) -> None:
        held.submit = lambda: None
        for key in held.keys:
            if self._first_in(key) is held:
                self._lines[key].popleft()
            if (follower := self._first_in(key)) and follower.number > held.number:
                heapq.heappush(self._ready, (follower.number, follower))
        held.submit = None

    def _first_in(self, key: bytes) -> _Held | None:
        waiting = self._lines.get(key)
        while waiting and not waiting[0].submit:
            waiting.popleft()
        if waiting:
            return waiting[0]
        self._lines.pop(key, None)
        return None
