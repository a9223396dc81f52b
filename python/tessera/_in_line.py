"""An update that waits in line for its key, and holds it while its function runs.

For that the library must call Python, which is safe only on a thread that runs no signal handlers and ends
before the interpreter does. So an executor's thread makes the request, and passes each item to the caller's.
"""

import ctypes
import queue
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from . import _abi
from ._connection import Connection
from ._results import Action, Error, OutcomeUnknown, Status, Write


def _address_of(data: bytes) -> ctypes.c_void_p:
    return ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p)


class UpdateInLine:
    def __init__(self, options: _abi.Options, request: _abi.Request, timeout: float) -> None:
        self._options, self._request, self._timeout = options, request, timeout
        self._items: queue.SimpleQueue[_abi.Item | None] = queue.SimpleQueue()  # None follows the last.
        self._changes: queue.SimpleQueue[bytes | Action] = queue.SimpleQueue()
        self._value = b""  # The library reads it after the callback has returned.
        self._given_up = self._too_slow = False

    def run(
        self, function: Callable[[_abi.Item], bytes | Action], decode: Callable[[_abi.Result], Write]
    ) -> tuple[Write, Exception | None] | None:
        """Returns the answer and what the function raised, or None if the interpreter is shutting down."""
        executor = ThreadPoolExecutor(1, "tessera-update")
        try:
            try:
                ending = executor.submit(self._make_request, decode)
            except RuntimeError:
                return None
            raised = self._serve(function, ending)
        except Error as foreign:
            raise OutcomeUnknown(Status.UNKNOWN, f"a signal handler raised {foreign}") from foreign
        finally:
            self._given_up = True
            self._changes.put(Action.KEEP)
            executor.shutdown(wait=False)
        answers, failures = ending.result()
        if failures:
            raise failures[0]
        if self._too_slow:
            raise Error(Status.UNAVAILABLE, "the update function ran past the deadline")
        return answers[0], raised

    def _serve(
        self, function: Callable[[_abi.Item], bytes | Action], ending: Future[Any]
    ) -> Exception | None:
        ending.add_done_callback(lambda _: self._items.put(None))
        raised = None
        while (item := self._items.get()) is not None:
            try:
                change = Action.KEEP if raised else function(item)
            except Exception as exception:
                raised, change = exception, Action.KEEP
            self._changes.put(change)
        return raised

    def _make_request(self, decode: Callable[[_abi.Result], Write]) -> tuple[dict[int, Write], list[Error]]:
        callback = _abi.UpdateFunction(lambda _, item: self._ask(item.contents))
        self._request.update = ctypes.cast(callback, ctypes.c_void_p)
        connection = Connection(self._options)
        try:
            connection.timeout = self._timeout
            return connection.run([self._request], decode)
        finally:
            connection.close()

    def _ask(self, item: _abi.Item) -> int:
        """Nothing may leave this by an exception, after which ctypes would return any action."""
        try:
            if self._given_up or self._too_slow:
                return Action.KEEP.value
            # The caller may still be reading its copy when this has given up on it.
            copy, shown = _abi.Item.from_buffer_copy(item), ctypes.string_at(item.value, item.value_size)
            copy.owner, copy.value = shown, _address_of(shown)
            self._items.put(copy)
            change = self._changes.get(timeout=self._timeout)
            if isinstance(change, Action):
                return change.value
            self._value = change
            item.value, item.value_size = _address_of(change), len(change)
            return _abi.WRITE
        except (queue.Empty, MemoryError):
            self._too_slow = True
            return Action.KEEP.value
