"""Lets threads and signal handlers share a client.

Python runs a signal handler between any two steps of a call, even while that is reading a poll's results. So
a call from inside another has a connection of its own.
"""

import os
import threading
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import _abi
from ._connection import Connection
from ._results import Error, OutcomeUnknown, Status

T = TypeVar("T")


class Session:
    def __init__(self, options: _abi.Options) -> None:
        self._options = options
        self._connections = {0: Connection(options)}  # By the number of calls that were interrupted.
        self.timeout = self._connections[0].timeout
        self._pid = os.getpid()
        self._lock = threading.RLock()
        self._depth = 0
        self._closed = False

    def close(self) -> None:
        """From a signal handler, this lets the interrupted call end first."""
        if os.getpid() != self._pid:  # The lock may be held by a thread that the child does not have.
            return
        with self._lock:
            self._closed = True
            self._close_if_due()

    def time(self) -> float:
        """The cluster's Unix time."""
        return self.use(Connection.time)

    def call(self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T]) -> list[T]:
        """Runs the requests side by side. Any failure is raised after all have ended, an unknown first."""
        begun = False

        def run(connection: Connection) -> tuple[dict[int, T], list[Error]]:
            nonlocal begun
            with connection.in_use:
                begun = True
                return connection.run(requests, decode, self.timeout)

        try:
            answers, failures = self.use(run)
            if not failures:
                return [answers[index] for index in range(len(requests))]
        except Error as raised:
            # It is a signal handler's, and would tell this call's caller that nothing was written.
            if begun and any(request.op not in (_abi.GET, _abi.SCAN) for request in requests):
                raise OutcomeUnknown(Status.UNKNOWN, f"a signal handler raised {raised}") from raised
            raise
        raise max(failures, key=lambda failure: failure.status == Status.UNKNOWN)

    def use(self, action: Callable[[Connection], T]) -> T:
        """Lends the caller its connection."""
        if os.getpid() != self._pid:
            raise Error(Status.INVALID, "a client cannot be used after fork: open another")
        with self._lock:
            depth = self._depth
            try:
                self._depth = depth + 1
                if self._closed:
                    raise Error(Status.INVALID, "the client is closed")
                if depth not in self._connections:
                    self._connections[depth] = Connection(self._options)
                return action(self._connections[depth])
            finally:
                self._depth = depth
                self._close_if_due()

    def _close_if_due(self) -> None:
        if self._closed and self._depth == 0:
            for connection in self._connections.values():
                with connection.in_use:
                    connection.close()
