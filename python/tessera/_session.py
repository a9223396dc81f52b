"""Lets threads and signal handlers share a client.

Python runs a signal handler between any two steps of a call, even while that is reading a poll's results. So
a call from inside another has a connection of its own. All other calls share the usual one, except that a
function whose update holds that uses a spare, and one whose update holds the spare uses the next.
"""

import math
import os
import threading
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import _abi, _requests
from ._connection import Connection
from ._order import Numbered, Order
from ._results import Error, Status, error_of_call

T = TypeVar("T")


_USUAL = 0  # Spares have the numbers below.
_BEFORE_ANY_LOSS = 2**64 - 1  # A client that opens in the background has no mark yet.


def _identity(path: bytes | None) -> tuple[int, int, int] | None:
    """Tells whether a file would be read again as it was. A pipe has none."""
    if path is None or not os.path.isfile(path):
        return None
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns


class _Thread(threading.local):
    depth = 0  # How many calls it is inside.

    def __init__(self) -> None:
        # While it runs the function of an update that holds a connection: what frees that, by its number.
        self.let_go: dict[int, Callable[[], None]] = {}
        self.lent_spares: set[int] = set()  # A signal may have left an update running on each.


class Session:
    def __init__(self, options: _abi.Options) -> None:
        self._options = options
        self._file = _identity(options.config_path)
        self._order = Order()
        self._connections = {0: Connection(options)}  # By the number of calls that were interrupted.
        self.timeout = self._connections[0].timeout
        self._mark_at_open = self._connections[0].stats().loss_mark or _BEFORE_ANY_LOSS
        self._pid = os.getpid()
        self._thread = _Thread()
        self._closed = False

    def close(self) -> None:
        """From a signal handler, this lets the interrupted call end first."""
        if os.getpid() != self._pid:  # A connection may be held by a thread that the child does not have.
            return
        self._closed = True
        if self._thread.depth == 0:
            for connection in list(self._connections.values()):
                connection.use(lambda free: free.close())

    def use(self, action: Callable[[Connection], T]) -> T:
        return self._use(action, self._thread.depth, self._choose())

    def call(
        self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T], timeout: float | None
    ) -> list[T]:
        """Runs the requests side by side. Any failure is raised after all have ended, an unknown first."""
        writes = any(request.writes for request in requests)
        deadline = time.monotonic() + (timeout or self.timeout)
        depth, number, order = self._thread.depth, self._choose(), self.order()
        answers: dict[int, T] = {}
        failures: list[Error] = []

        def run(connection: Connection) -> tuple[dict[int, T], list[Error], Numbered]:
            # A sync with no mark asks for the losses since its own connection opened.
            for request in requests if connection is not self._connections[_USUAL] else ():
                if request.op == _abi.SYNC and not request.cursor:
                    request.cursor = self._mark_at_open
            if writes:
                return order.run(connection, left, decode, deadline - time.monotonic())
            return *connection.run(requests, decode, deadline - time.monotonic()), {}

        if (order.unsettled or order.unsettled_prefixes) and (number != _USUAL or len(self._connections) > 1):
            self._settle([key for request in requests for key in request.keys], deadline)
        left: Numbered = dict(enumerate(requests))
        while True:
            try:
                answered, failed, left = self._use(run, depth, number, deadline)
            except Error as error:
                raise error_of_call([error, *failures], len(answers) if writes else 0)
            answers |= answered
            failures += failed
            if not left:
                break
            number = self._number_of(next(iter(left.values())), number)
            if answered:
                deadline = time.monotonic() + (timeout or self.timeout)
        if not failures:
            return [answers[index] for index in range(len(requests))]
        raise error_of_call(failures, len(answers) if writes else 0)

    def order(self) -> Order:
        """For the caller's next write. One from inside another call has no order with the rest."""
        return self._order if self._thread.depth == 0 else Order()

    def lender(
        self, write: _abi.Request, deadline: float
    ) -> tuple[int, Callable[[Callable[[Connection], None]], None]]:
        """Returns the number of the connection that the write must use, and what lends it to a thread."""
        depth, number = self._thread.depth, self._number_of(write, self._choose())
        return number, lambda action: self._use(action, depth, number, deadline)

    def while_lent(self, number: int, function: Callable[[], T], let_go: Callable[[], None]) -> T:
        """Runs the function that the borrower is waiting for."""
        holders = self._thread.let_go
        try:
            holders[number] = let_go
            if number < _USUAL:
                self._thread.lent_spares.add(number)
            return function()
        finally:
            holders.pop(number, None)

    def _choose(self) -> int:
        """The number of the connection for the caller's next call."""
        if self._thread.depth > 0 or _USUAL not in self._thread.let_go:
            return self._thread.depth
        spare = min(self._thread.let_go) - 1
        # A file that has changed may name another cluster.
        if spare in self._connections or (self._file and self._file == _identity(self._options.config_path)):
            return spare
        return spare + 1

    def _number_of(self, write: _abi.Request, otherwise: int) -> int:
        return self._find(self.order().connection_of(write.keys[0]), otherwise)

    def _find(self, connection: Connection | None, otherwise: int) -> int:
        return next((n for n, each in list(self._connections.items()) if each is connection), otherwise)

    def _settle(self, keys: list[bytes], deadline: float) -> None:
        def read(connection: Connection) -> list[Error]:
            get = _requests.request(_abi.GET, key)
            return connection.run([get], lambda _: None, deadline - time.monotonic())[1]

        for key in keys:
            for writer in self._order.in_doubt_on(key):
                for failure in self._use(read, 0, self._find(writer, _USUAL), deadline):
                    if failure.status not in (Status.LOST, Status.INVALID):  # The second is a collection.
                        raise failure
                self._order.unsettled.pop(key, None)

    def _await_lent_spares(self, deadline: float) -> None:
        for number in self._thread.lent_spares - self._thread.let_go.keys():
            if connection := self._connections.get(number):
                connection.use(lambda _: None, deadline)
            self._thread.lent_spares.discard(number)

    def _use(
        self, action: Callable[[Connection], T], depth: int, number: int, deadline: float = math.inf
    ) -> T:
        def if_open(connection: Connection) -> T:
            self._check_open()
            return action(connection)

        before = self._thread.depth
        try:
            self._thread.depth = depth + 1
            self._check_open()
            if let_go := self._thread.let_go.get(number):
                let_go()
            if depth == 0 and self._thread.lent_spares:
                self._await_lent_spares(deadline)
            return self._connection(number).use(if_open, deadline)
        finally:
            self._thread.depth = before
            if self._closed and depth == 0:
                self.close()

    def _check_open(self) -> None:
        if os.getpid() != self._pid:
            raise Error(Status.INVALID, "a client cannot be used after fork: open another")
        if self._closed:
            raise Error(Status.INVALID, "the client is closed")

    def _connection(self, number: int) -> Connection:
        return self._connections.get(number) or self._connections.setdefault(
            number, Connection(self._options)
        )
