"""Owns one tessera_client, and turns its submit and poll into a blocking call."""

import abc
import ctypes
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import _abi
from ._requests import end_of, share_a_key
from ._results import Error, Status, error_of

T = TypeVar("T")

BATCH_RESULTS = 256
# A write's deadline runs from its submit, and only a poll sends it.
_SUBMITS_BETWEEN_POLLS = 1024
# Python handles signals only between calls, so a wait is cut into slices that Ctrl-C can end.
SLICE_US = 100_000
_LONGEST_WAIT_WITH_ID_S = 60
RETRY_US = 5_000
_NEVER_STARTED = b"the deadline passed before the client could start the request"
_TOO_OLD = b"a request with an id could not start within a minute"


def _close(handle: ctypes.c_void_p, pid: int) -> None:
    if os.getpid() == pid:  # A forked child shares its parent's connections, and must leave them alone.
        _abi.library().tessera_close(handle)


class Connection:
    def __init__(self, options: _abi.Options) -> None:
        self._library = _abi.library()
        self._handle = ctypes.c_void_p()
        cause = ctypes.create_string_buffer(1024)
        status = self._library.tessera_open(options, self._handle, cause, len(cause))
        if status != Status.OK:
            raise error_of(status, cause.value)
        self.close = weakref.finalize(self, _close, self._handle, os.getpid())
        self.close.atexit = False  # A daemon thread may still be inside a call.
        self.results = (_abi.Result * BATCH_RESULTS)()
        self._next_tag = 0
        self._writes: dict[int, _abi.Request] = {}  # Those that `run` has in flight, by tag.
        # By counter, the interrupted additions that were then not applied. Their callers may not repeat them.
        self._owed: dict[bytes, int] = {}
        self._in_use = threading.RLock()
        self.waiting: set[object] = set()  # One token for each call that waits for its turn.
        self.timeout: float = self.stats().timeout_ms / 1000

    def use(self, action: Callable[["Connection"], T], deadline: float = math.inf) -> T:
        """Runs the action once the connection is free, unless the deadline comes first."""
        token = object()
        try:
            self.waiting.add(token)
            if not self._in_use.acquire(
                True, min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX)
            ):
                raise error_of(Status.UNAVAILABLE, _NEVER_STARTED)
            self.waiting.discard(token)
            return action(self)
        finally:
            # A signal can hide whether it got the lock, and could strike in any call before this one.
            try:
                self._in_use.release()
            except RuntimeError as failure:
                if "un-acquired" not in str(failure):  # Then it is a signal handler's.
                    raise
            finally:
                self.waiting.discard(token)

    def time(self) -> float:
        return float(self._library.tessera_time_ms(self._handle) / 1000)

    def stats(self) -> _abi.Stats:
        stats = _abi.Stats(ctypes.sizeof(_abi.Stats))
        self._library.tessera_get_stats(self._handle, stats)
        return stats

    def open_error(self) -> Error | None:
        status = self._library.tessera_open_status(self._handle)
        return error_of(status, self._library.tessera_last_error(self._handle)) if status else None

    def tidy_up(self, timeout: float | None) -> None:
        """Finishes what transactions have left. No signal can end that, so it takes a second at most."""
        seconds = 1 if timeout is None else min(max(timeout, 0), 1)
        self._library.tessera_flush(self._handle, ctypes.c_int64(int(seconds * 1e6)))

    def fd(self) -> int:
        return int(self._library.tessera_fd(self._handle))

    def poll_due(self) -> float | None:
        due_us = self._library.tessera_poll_due_us(self._handle)
        return None if due_us < 0 else float(due_us / 1e6)

    def run(
        self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T], timeout: float
    ) -> tuple[dict[int, T], list[Error]]:
        """Returns the answers, by the index of their requests, and the failures.

        Once the library has refused a request as busy, the timeouts of that one and the rest count from the
        call's latest answer, or from its start.
        """
        if self._writes:
            deadline = time.monotonic() + timeout
            self._await_interrupted_writes(requests, deadline)
            timeout = deadline - time.monotonic()
        # Tags never repeat, so the late results of a call that Ctrl-C ended can be told apart.
        first_tag, count = self._next_tag, len(requests)
        self._next_tag += count
        answers: dict[int, T] = {}
        failures: list[Error] = []
        submitted, progress_at, held_back = 0, time.monotonic(), False
        while len(answers) + len(failures) < count:
            wait_us, pause_at = 0, min(submitted + _SUBMITS_BETWEEN_POLLS, count)
            while submitted < pause_at:
                request = requests[submitted]
                request.tag = tag = first_tag + submitted
                if request.writes and request.op != _abi.SYNC:
                    self._writes[tag] = request
                waited = time.monotonic() - progress_at
                refusal = self.submit(request, timeout - waited if held_back else timeout)
                if refusal:
                    self._writes.pop(tag, None)
                if refusal and refusal.status == Status.BUSY:
                    held_back, wait_us = True, RETRY_US
                    break
                submitted += 1
                if refusal:
                    failures.append(refusal)
                    self.owe(request, refusal.status, request.carried)
            if submitted == count > len(answers) + len(failures):
                wait_us = SLICE_US
            answered = len(answers)
            for i in range(self.poll(wait_us)):
                result = self.results[i]
                index = result.tag - first_tag
                if index < 0:
                    self._end_interrupted_write(result)
                    continue
                self._writes.pop(result.tag, None)
                if isinstance(end := end_of(requests[index], result, decode), Error):
                    failures.append(end)
                    self.owe(requests[index], result.status, requests[index].carried)
                else:
                    answers[index] = end
            if len(answers) > answered:
                progress_at = time.monotonic()
        return answers, failures

    def _await_interrupted_writes(self, requests: Sequence[_abi.Request], deadline: float) -> None:
        """They have ended as unknown, but the library would let later requests overtake them."""
        keys = {key for request in requests for key in request.keys}

        def is_ahead(write: _abi.Request) -> bool:
            if write.op in _abi.BY_PREFIX or any(request.op in _abi.BY_PREFIX for request in requests[:1]):
                return any(share_a_key(write, request) for request in requests)
            return not keys.isdisjoint(write.keys)

        while self.stats().in_flight:
            left_us = int((deadline - time.monotonic()) * 1e6)
            if left_us < 0 or not any(map(is_ahead, self._writes.values())):
                return
            for result in self.results[: self.poll(min(left_us, SLICE_US))]:
                self._end_interrupted_write(result)
        self._writes.clear()  # An interruption can hide a refusal or a result.

    def _end_interrupted_write(self, result: _abi.Result) -> None:
        if (write := self._writes.pop(result.tag, None)) is not None:
            self.owe(write, result.status, write.delta)

    def owe(self, write: _abi.Request, status: int, delta: int) -> None:
        """Of a write that has ended so, this much must count although its caller will not repeat it."""
        if delta and write.op == _abi.COUNTER_ADD and status not in (Status.OK, Status.UNKNOWN):
            self._owed[write.keys[0]] = self._owed.get(write.keys[0], 0) + delta

    def poll(self, wait_us: int) -> int:
        """Returns how many of `results` it has filled."""
        return int(self._library.tessera_poll(self._handle, self.results, BATCH_RESULTS, wait_us))

    def submit(self, request: _abi.Request, seconds_left: float) -> Error | None:
        if self._owed and request.op in (_abi.COUNTER_ADD, _abi.COUNTER_DELETE):
            owed = self._owed.pop(request.keys[0], 0)
            request.carried, request.delta = request.carried + owed, request.delta + owed
        if seconds_left <= 0:
            return error_of(Status.UNAVAILABLE, _NEVER_STARTED)
        # The library counts the age of a request with an id only from when it takes it.
        if request.request_id_size and time.monotonic() - request.asked_at > _LONGEST_WAIT_WITH_ID_S:
            return error_of(Status.UNAVAILABLE, _TOO_OLD)
        request.timeout_ms = min(math.ceil(seconds_left * 1000), 2**32 - 1)
        # A read hands what is owed to the library, which completes it first.
        is_read = request.op == _abi.COUNTER_GET
        if is_read:
            request.delta, request.with_values = self._owed.pop(request.keys[0], 0), _abi.OWN_MARK
        status = self._library.tessera_submit(self._handle, request)
        if is_read and status and request.delta:
            self._owed[request.keys[0]] = request.delta
        return error_of(status, self._library.tessera_last_error(self._handle)) if status else None


class Inspectable(abc.ABC):
    """What every kind of client tells about itself."""

    @abc.abstractmethod
    def _use(self, action: Callable[[Connection], T]) -> T:
        """Runs the action once the connection is free."""

    def time(self) -> float:
        """The cluster's Unix time, by which keys expire."""
        return self._use(Connection.time)

    def open_error(self) -> Error | None:
        """After an open in the background, this says why the client has not connected yet."""
        return self._use(Connection.open_error)

    def stats(self) -> dict[str, int | list[int]]:
        """The fields of tessera_stats."""
        raw = self._use(Connection.stats)
        fields = {name: getattr(raw, name) for name, *_ in raw._fields_ if name != "size"}
        return {name: value if isinstance(value, int) else list(value) for name, value in fields.items()}
