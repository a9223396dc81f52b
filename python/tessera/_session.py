"""Owns a tessera_client, submits the requests of calls, and hands each result to its call.

A signal handler may raise between any two lines. The call that it interrupts is given up, and no other call
may lose a result by it.
"""

import ctypes
import os
import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from . import _abi
from ._results import Error, OutcomeUnknown, Status

_BATCH_RESULTS = 256
_INDEX_BITS = 28
# Python handles signals only between calls, so a wait is cut into slices that Ctrl-C can end.
_SLICE_US = 100_000


def _error(status: int, message: bytes) -> Error:
    kind = OutcomeUnknown if status == Status.UNKNOWN else Error
    return kind(Status(status), message.decode(errors="replace"))


def _close(handle: ctypes.c_void_p, pid: int) -> None:
    if os.getpid() == pid:  # A forked child shares its parent's connections, and must leave them alone.
        _abi.library().tessera_close(handle)


class Call:
    """Requests that run side by side."""

    __slots__ = ("requests", "decode", "number", "submitted", "outcomes", "failures", "on_end")

    def __init__(self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], Any]) -> None:
        self.requests = requests
        self.decode = decode
        self.number = 0
        self.submitted = 0
        self.outcomes: dict[int, Any] = {}
        self.failures: list[Error] = []
        self.on_end: Callable[[], None] | None = None  # It may be called twice.

    def ended(self) -> bool:
        return len(self.outcomes) == len(self.requests)

    def fail(self, index: int, failure: Error) -> None:
        self.failures.append(failure)
        self.outcomes[index] = failure

    def results(self) -> list[Any]:
        """Raises if any request failed, and an unknown outcome before any other failure."""
        results = [self.outcomes[index] for index in range(len(self.requests))]
        if not self.failures:
            return results
        worst = max(self.failures, key=lambda failure: failure.status == Status.UNKNOWN)
        raise type(worst)(worst.status, worst.message, results)


class Session:
    def __init__(self, options: _abi.Options) -> None:
        self._library = _abi.library()
        self._handle = ctypes.c_void_p()
        cause = ctypes.create_string_buffer(1024)
        status = self._library.tessera_open(options, self._handle, cause, len(cause))
        if status != Status.OK:
            raise _error(status, cause.value)
        self._pid = os.getpid()
        self._finalizer = weakref.finalize(self, _close, self._handle, self._pid)
        self._finalizer.atexit = False  # A daemon thread may still be inside a call.
        self._results = (_abi.Result * _BATCH_RESULTS)()
        self._poll = _abi.PollOptions(*map(ctypes.sizeof, (_abi.PollOptions, _abi.Result, _abi.Entry)))
        self._lock = threading.RLock()
        self._inside = False
        self._interrupted = False  # Then the last poll's results may not all have been handed over.
        self._calls: dict[int, Call] = {}
        self._unsubmitted: deque[Call] = deque()
        self._last_number = 0
        self.timeout: float = self.stats().timeout_ms / 1000

    def close(self) -> None:
        """Calls that have not ended fail. Their writes may have been applied."""
        if os.getpid() != self._pid:  # The lock may be held by a thread that the child does not have.
            return
        with self._lock:
            self._refuse_reentry()
            self._finalizer()
            for call in list(self._calls.values()):
                for index in set(range(len(call.requests))) - call.outcomes.keys():
                    writes = index < call.submitted and call.requests[index].op not in (_abi.GET, _abi.SCAN)
                    call.fail(
                        index,
                        _error(Status.UNKNOWN if writes else Status.UNAVAILABLE, b"the client was closed"),
                    )
                self._end(call)

    def run(self, call: Call) -> None:
        """Blocks until the call has ended."""
        try:
            self.start(call)
            while not call.ended():
                self.pump(_SLICE_US, until=call)
        finally:
            self._calls.pop(call.number, None)

    def start(self, call: Call) -> None:
        self._use(self._start, call)

    def pump(self, wait_us: int, until: Call | None = None) -> bool:
        """Polls once, and returns whether more results may be ready."""
        return bool(self._use(self._pump, min(wait_us, _SLICE_US), until))

    def idle(self) -> bool:
        return not self._calls

    def unfinished(self) -> int:
        return len(self._calls)

    def fd(self) -> int:
        return int(self._use(self._library.tessera_fd, self._handle))

    def open_status(self) -> Status:
        return Status(self._use(self._library.tessera_open_status, self._handle))

    def open_error(self) -> Error | None:
        def ask() -> Error | None:
            status = self._library.tessera_open_status(self._handle)
            return _error(status, self._library.tessera_last_error(self._handle)) if status else None

        error: Error | None = self._use(ask)
        return error

    def time(self) -> float:
        return float(self._use(self._library.tessera_time_ms, self._handle) / 1000)

    def poll_due(self) -> float | None:
        due_us = 0 if self._interrupted else self._use(self._library.tessera_poll_due_us, self._handle)
        return None if due_us < 0 else due_us / 1e6

    def stats(self) -> _abi.Stats:
        stats = _abi.Stats(ctypes.sizeof(_abi.Stats))
        self._use(self._library.tessera_get_stats, self._handle, stats)
        return stats

    def _use(self, action: Callable[..., Any], *arguments: Any) -> Any:
        if os.getpid() != self._pid:
            raise Error(Status.INVALID, "a client cannot be used after fork: open another")
        with self._lock:
            self._refuse_reentry()
            if not self._finalizer.alive:
                raise Error(Status.INVALID, "the client is closed")
            try:
                self._inside = True
                return action(*arguments)
            finally:
                self._inside = False

    def _refuse_reentry(self) -> None:
        if self._inside:
            raise Error(Status.INVALID, "a signal handler must not use the client that it interrupted")

    def _start(self, call: Call) -> None:
        # Numbers never repeat, so the late results of a call that was given up can be told apart.
        self._last_number += 1
        call.number = self._last_number
        self._calls[call.number] = call
        self._unsubmitted.append(call)
        self._submit()

    def _submit(self) -> None:
        """Submits in the order of the calls, until the library is busy."""
        while self._unsubmitted:
            call = self._unsubmitted[0]
            while call.submitted < len(call.requests) and call.number in self._calls:
                index = call.submitted
                request = call.requests[index]
                request.tag = (call.number << _INDEX_BITS) + index
                try:
                    call.submitted += 1
                    status = self._library.tessera_submit(self._handle, request)
                except BaseException:
                    call.fail(index, _error(Status.UNKNOWN, b"a signal interrupted the request"))
                    raise
                if status == Status.BUSY and self._anything_in_flight():
                    call.submitted = index
                    return
                if status:
                    call.fail(index, _error(status, self._library.tessera_last_error(self._handle)))
            if call.ended():
                self._end(call)
            self._unsubmitted.popleft()

    def _anything_in_flight(self) -> bool:
        stats = _abi.Stats(ctypes.sizeof(_abi.Stats))
        self._library.tessera_get_stats(self._handle, stats)
        return bool(stats.in_flight)

    def _pump(self, wait_us: int, until: Call | None) -> bool:
        if self._interrupted:
            self._hand_over(_BATCH_RESULTS)
        self._submit()
        self._poll.wait_us = 0 if until is not None and until.ended() else wait_us
        self._interrupted = True
        count = self._library.tessera_poll_with(self._handle, self._results, _BATCH_RESULTS, self._poll)
        self._hand_over(count)
        self._interrupted = False
        self._submit()
        return bool(count == _BATCH_RESULTS)

    def _hand_over(self, count: int) -> None:
        for result in self._results[:count]:
            call = self._calls.get(result.tag >> _INDEX_BITS)
            if call is not None:
                index = result.tag & ((1 << _INDEX_BITS) - 1)
                if result.status <= Status.CONFLICT:
                    call.outcomes[index] = call.decode(result)
                else:
                    call.fail(index, _error(result.status, result.message))
                if call.ended():
                    self._end(call)
            result.tag = 0

    def _end(self, call: Call) -> None:
        if call.on_end is not None:
            call.on_end()
        self._calls.pop(call.number, None)
