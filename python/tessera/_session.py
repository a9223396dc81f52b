"""Lets threads and signal handlers share a client.

Python runs a signal handler between any two steps of a call, even while that is reading a poll's results. So
a call from inside another has a connection of its own. All other writes share one, which keeps their order.
"""

import os
import threading
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import _abi
from ._connection import Connection
from ._results import Error, OutcomeUnknown, Status

T = TypeVar("T")


_FOR_READS = -1  # The connection that serves the reads of a function whose update holds the usual one.


class _Thread(threading.local):
    depth = 0  # How many calls it is inside.

    def __init__(self) -> None:
        # While it runs the function of an update that holds a connection: what frees that, by its number.
        self.let_go: dict[int, Callable[[], None]] = {}


class Session:
    def __init__(self, options: _abi.Options) -> None:
        self._options = options
        self._connections = {0: Connection(options)}  # By the number of calls that were interrupted.
        self.timeout = self._connections[0].timeout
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

    def time(self) -> float:
        """The cluster's Unix time."""
        return self._use(Connection.time, self._thread.depth, writes=False)

    def call(self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T]) -> list[T]:
        """Runs the requests side by side. Any failure is raised after all have ended, an unknown first."""
        begun, writes = False, any(request.op not in (_abi.GET, _abi.SCAN) for request in requests)

        def run(connection: Connection) -> tuple[dict[int, T], list[Error]]:
            nonlocal begun
            begun = True
            return connection.run(requests, decode, self.timeout)

        try:
            answers, failures = self._use(run, self._thread.depth, writes)
            if not failures:
                return [answers[index] for index in range(len(requests))]
        except Error as raised:
            # It is a signal handler's, and would tell this call's caller that nothing was written.
            if begun and writes:
                raise OutcomeUnknown(Status.UNKNOWN, f"a signal handler raised {raised}") from raised
            raise
        raise max(failures, key=lambda failure: failure.status == Status.UNKNOWN)

    def lender(self) -> Callable[[Callable[[Connection], None]], None]:
        """Returns what lends another thread the connection that the caller would write through."""
        depth = self._thread.depth
        return lambda action: self._use(action, depth, writes=True)

    def while_lent(self, function: Callable[[], T], let_go: Callable[[], None]) -> T:
        """Runs the function that the borrower is waiting for."""
        holders, depth = self._thread.let_go, self._thread.depth
        try:
            holders[depth] = let_go
            return function()
        finally:
            holders.pop(depth, None)

    def _use(self, action: Callable[[Connection], T], depth: int, writes: bool) -> T:
        def if_open(connection: Connection) -> T:
            self._check_open()
            return action(connection)

        before = self._thread.depth
        try:
            self._thread.depth = depth + 1
            self._check_open()
            if let_go := self._thread.let_go.get(depth):
                if depth == 0 and not writes:
                    return self._connection(_FOR_READS).use(if_open)
                let_go()
            return self._connection(depth).use(if_open)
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
