"""Runs calls on one connection without blocking, for the polled and the asyncio client.

A signal's exception may strike between any two steps. So each step can be done again, and the next use of the
pump first finishes the last.
"""

import atexit
import functools
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

from . import _abi, _functions
from ._backlog import BEHIND_A_CANCELLED_WRITE, Backlog
from ._connection import BATCH_RESULTS, RETRY_US, SLICE_US, Connection
from ._operations import Call
from ._requests import end_of, share_a_key
from ._results import Error, OutcomeUnknown, Status, error_of_call, is_foreign
from ._worker import Worker

T = TypeVar("T")

# Another thread may call the functions of these, so they must be closed before the interpreter ends.
_calling_back: set["Pump"] = set()


@atexit.register
def _close_all() -> None:
    for pump in list(_calling_back):
        pump.close()


class Pending(Generic[T]):
    """An operation that has been started."""

    def __init__(self, call: Call[T], tag: Any = None) -> None:
        self.tag = tag
        """The caller's to set."""
        self._call = call
        self._began = time.monotonic()
        self._ends: dict[int, Any] = {}  # An answer or an Error, by the index of its request.
        self._follows: list[Pending[Any]] = []  # Cancelled writes of its keys.
        self._is_cancelled = False
        self._outcome: tuple[T] | BaseException | None = None

    def done(self) -> bool:
        return self._outcome is not None

    def result(self) -> T:
        """Returns or raises what the blocking call would have."""
        if self._outcome is None:
            raise RuntimeError("the operation has not ended; poll the client")
        if isinstance(self._outcome, BaseException):
            raise self._outcome
        return self._outcome[0]

    def _keys(self) -> set[bytes]:
        return {key for request in self._call.requests for key in request.keys}

    def _conclude(self, connection: Connection) -> tuple[T] | BaseException:
        ends = [self._ends[index] for index in range(len(self._ends))]
        if failures := [end for end in ends if isinstance(end, Error)]:
            return error_of_call(failures, len(ends) - len(failures) if self._call.writes() else 0)
        if (callback := self._call.callback) and callback.raised and not ends[0]:
            return callback.raised
        try:
            return (self._call.finish(ends, connection.time),)
        except Error as refusal:
            if is_foreign(refusal):
                raise
            return refusal


_Flight = tuple[Pending[Any], int]


class Pump:
    def __init__(self, options: _abi.Options) -> None:
        self._connection = Connection(options)
        self._has_io_thread = bool(options.io_thread)
        self._pid = os.getpid()
        self._turn = threading.RLock()
        self._in_use = False
        self._last_tag = 0
        self._flights: dict[int, _Flight] = {}
        self._callbacks: dict[int, _functions.Callback] = {}
        self._held = Backlog(), Backlog()  # Reads have room that writes may not take.
        self._arrivals: deque[Pending[Any]] = deque()  # From signal handlers that have interrupted a use.
        self._unread = 0  # No more than so many of the connection's results are new.
        self._worker = Worker()
        self._cancelled: dict[bytes, set[Pending[Any]]] = {}  # The unfinished ones, by key.
        self._cancelled_prefixes: set[Pending[Any]] = set()  # Deletes, whose keys are not known.
        self.unfinished: set[Pending[Any]] = set()
        self.ended: dict[Pending[Any], None] = {}  # In order. Its owner empties it.

    def use(self, action: Callable[[Connection], T]) -> T:
        self._check_caller()
        with self._turn:
            if self._in_use:
                raise Error(
                    Status.INVALID, "a signal handler that has interrupted a call can only start operations"
                )
            if not self._connection.close.alive:
                raise Error(Status.INVALID, "the client is closed")
            try:
                self._in_use = True
                self._worker.wait()
                if self._unread:
                    self._take_results()
                while self._arrivals:
                    self._start(self._arrivals[0])
                    self._arrivals.popleft()
                return action(self._connection)
            finally:
                self._in_use = False

    def start(self, pending: Pending[T]) -> Pending[T]:
        self._check_caller()
        try:
            with self._turn:
                if self._in_use:
                    self._arrivals.append(pending)
                    self.unfinished.add(pending)
                else:
                    self.use(lambda _: self._start(pending))
            return pending
        except BaseException:
            self.unfinished.discard(pending)
            raise

    def note_cancelled(self, write: Pending[Any]) -> None:
        """To its caller it has ended as unknown, so later requests on its keys must not overtake it."""
        if not write._call.writes() or write._call.requests[0].op == _abi.SYNC:
            return
        write._is_cancelled = True
        if write not in self.unfinished:
            return self._carry_over(write)
        if write._call.requests[0].op == _abi.DELETE_PREFIX:
            self._cancelled_prefixes.add(write)
        for key in write._keys():
            self._cancelled.setdefault(key, set()).add(write)

    def awaited(self) -> Iterator[Pending[Any]]:
        """The unfinished operations that a flush waits for."""
        return (pending for pending in list(self.unfinished) if not pending._call.waits())

    def take_ended(self) -> list[Pending[Any]]:
        with self._turn:
            ended, self.ended = list(self.ended), {}
        return ended

    def poll(self, wait: float) -> None:
        """It may return early."""
        self.use(lambda _: self._poll(int(min(wait * 1e6, RETRY_US if any(self._held) else SLICE_US))))

    def tidy_up(self, timeout: float | None) -> None:
        self.use(lambda connection: None if any(self.awaited()) else connection.tidy_up(timeout))

    def poll_due(self) -> float | None:
        due = 0.0 if self.ended or self._arrivals else self.use(Connection.poll_due)
        return RETRY_US / 1e6 if any(self._held) and (due is None or due * 1e6 > RETRY_US) else due

    def close(self) -> None:
        def close(connection: Connection) -> None:
            # A finalizer does nothing once the interpreter has begun to exit.
            if finalizer := connection.close.detach():
                finalizer[1](*finalizer[2])
            _calling_back.discard(self)
            for pending in list(self.unfinished):
                self._end(pending, OutcomeUnknown(Status.UNKNOWN, "the client was closed"))

        if os.getpid() == self._pid and self._connection.close.alive:
            self.use(close)

    def _check_caller(self) -> None:
        if os.getpid() != self._pid:
            raise Error(Status.INVALID, "a client cannot be used after fork: open another")
        if _functions.thread.is_called_back:
            raise Error(
                Status.INVALID, "a function that this kind of client runs may use only a blocking Client"
            )

    def _deadline_of(self, pending: Pending[Any]) -> float:
        return pending._began + (pending._call.timeout or self._connection.timeout)

    def _start(self, pending: Pending[Any]) -> None:
        if pending.done():
            return
        self.unfinished.add(pending)
        if self._cancelled:
            pending._follows = [
                each for request in pending._call.requests for each in self._ahead_of(request)
            ]
        for index, request in enumerate(pending._call.requests):
            flight, held = (pending, index), self._held[request.writes]
            if held or self._submit(flight):
                held.add(request, self._deadline_of(pending), functools.partial(self._submit, flight))
        self._end_if_answered(pending)

    def _ahead_of(self, request: _abi.Request) -> Iterator[Pending[Any]]:
        """The cancelled writes that share a key with it."""
        is_wide = request.op in _abi.BY_PREFIX
        for key in (
            (key for key in self._cancelled if key.startswith(request.keys[0])) if is_wide else request.keys
        ):
            yield from self._cancelled.get(key, ())
        yield from (each for each in self._cancelled_prefixes if share_a_key(each._call.requests[0], request))

    def _submit(self, flight: _Flight) -> Error | None:
        """Returns the refusal if the library is busy."""
        pending, index = flight
        request = pending._call.requests[index]
        if request.tag:
            self._settle(flight, OutcomeUnknown(Status.UNKNOWN, "a signal interrupted the request's start"))
            return None
        while pending._follows and pending._follows[-1] not in self.unfinished:
            pending._follows.pop()
        if pending._follows and time.monotonic() < self._deadline_of(pending):
            return Error(Status.BUSY, f"{BEHIND_A_CANCELLED_WRITE} {id(pending._follows[-1])}")
        request.tag = self._last_tag = tag = self._last_tag + 1
        self._flights[tag] = flight
        if pending._call.callback:
            self._callbacks[tag] = pending._call.callback
            _calling_back.add(self)
        refusal = self._connection.submit(request, self._deadline_of(pending) - time.monotonic())
        if refusal:
            self._forget(tag)
            if refusal.status == Status.BUSY:
                request.tag = 0
                return refusal
            self._settle(flight, refusal)
        return None

    def _poll(self, wait_us: int) -> None:
        self._offer()
        count = BATCH_RESULTS
        while count == BATCH_RESULTS:
            self._unread = BATCH_RESULTS
            if self._callbacks and not self._has_io_thread:
                count = self._worker.run(functools.partial(self._connection.poll, wait_us))
            else:
                count = self._connection.poll(wait_us)
            self._unread, wait_us = count, 0
            self._take_results()
        if count:
            self._offer()

    def _offer(self) -> None:
        for held in filter(None, self._held):
            held.offer()

    def _take_results(self) -> None:
        for result in self._connection.results[: self._unread]:
            if flight := self._flights.get(result.tag):
                call = flight[0]._call
                self._settle(flight, end_of(call.requests[flight[1]], result, call.decode))
                self._forget(result.tag)
        self._unread = 0

    def _forget(self, tag: int) -> None:
        if self._callbacks.pop(tag, None) and not self._callbacks:
            _calling_back.discard(self)
        del self._flights[tag]

    def _settle(self, flight: _Flight, end: object) -> None:
        flight[0]._ends.setdefault(flight[1], end)
        self._end_if_answered(flight[0])

    def _end_if_answered(self, pending: Pending[Any]) -> None:
        if len(pending._ends) == len(pending._call.requests) and pending in self.unfinished:
            self._end(pending, pending._conclude(self._connection))

    def _carry_over(self, pending: Pending[Any]) -> None:
        """The next addition to its counter completes one that has failed with nobody to hear of it."""
        if isinstance(pending._outcome, Error) and pending._call.requests:
            write = pending._call.requests[0]
            owed = write.delta if pending._is_cancelled else write.carried
            write.delta, write.carried = write.delta - owed, 0
            self._connection.owe(write, pending._outcome.status, owed)

    def _end(self, pending: Pending[T], outcome: tuple[T] | BaseException) -> None:
        pending._outcome = outcome
        self._carry_over(pending)
        self.ended[pending] = None
        self.unfinished.discard(pending)
        pending._follows.clear()
        self._cancelled_prefixes.discard(pending)
        for key in pending._keys() & self._cancelled.keys() if self._cancelled else ():
            self._cancelled[key].discard(pending)
            if not self._cancelled[key]:
                del self._cancelled[key]
