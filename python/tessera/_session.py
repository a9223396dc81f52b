"""Owns a tessera_client, and turns its submit and poll into blocking calls."""

import ctypes
import os
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import TypeVar

from . import _abi
from ._results import Error, OutcomeUnknown, Status

T = TypeVar("T")

_BATCH_RESULTS = 256
# Python handles signals only between calls, so a wait is cut into slices that Ctrl-C can end.
_SLICE_US = 100_000


def _error(status: int, message: bytes) -> Error:
    kind = OutcomeUnknown if status == Status.UNKNOWN else Error
    return kind(Status(status), message.decode(errors="replace"))


def _close(handle: ctypes.c_void_p, pid: int) -> None:
    if os.getpid() == pid:  # A forked child shares its parent's connections, and must leave them alone.
        _abi.library().tessera_close(handle)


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
        self._next_tag = 0
        self._lock = threading.RLock()
        self._calling = False

    def close(self) -> None:
        with self._lock:
            self._refuse_inside_update()
            self._finalizer()

    def call(self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T]) -> list[T]:
        """Runs the requests side by side. Any failure is raised after all have ended, an unknown first."""
        if os.getpid() != self._pid:
            raise Error(Status.INVALID, "a client cannot be used after fork: open another")
        with self._lock:
            self._refuse_inside_update()
            if not self._finalizer.alive:
                raise Error(Status.INVALID, "the client is closed")
            try:
                self._calling = True
                return self._run(requests, decode)
            finally:
                self._calling = False

    def _refuse_inside_update(self) -> None:
        if self._calling:
            raise Error(Status.INVALID, "an update function must not use the client")

    def _run(self, requests: Sequence[_abi.Request], decode: Callable[[_abi.Result], T]) -> list[T]:
        # Tags never repeat, so the late results of a call that Ctrl-C ended can be told apart.
        first_tag, count = self._next_tag, len(requests)
        self._next_tag += count
        answers: dict[int, T] = {}
        failures: list[Error] = []
        submitted = 0
        while len(answers) + len(failures) < count:
            while submitted < count:
                requests[submitted].tag = first_tag + submitted
                status = self._library.tessera_submit(self._handle, requests[submitted])
                if status == Status.BUSY and submitted > len(answers) + len(failures):
                    break
                submitted += 1
                if status:
                    failures.append(_error(status, self._library.tessera_last_error(self._handle)))
            wait_us = _SLICE_US if submitted > len(answers) + len(failures) else 0
            for i in range(self._library.tessera_poll(self._handle, self._results, _BATCH_RESULTS, wait_us)):
                result = self._results[i]
                index = result.tag - first_tag
                if index < 0:
                    continue
                if result.status <= Status.CONFLICT:
                    answers[index] = decode(result)
                else:
                    failures.append(_error(result.status, result.message))
        if failures:
            raise max(failures, key=lambda failure: failure.status == Status.UNKNOWN)
        return [answers[index] for index in range(count)]
