"""Lets the library call a function that decides what to write.

That is safe only on a thread that runs no signal handlers, and that ends before the interpreter does.
"""

import ctypes
import threading
from collections.abc import Callable, Mapping, Sequence, Set
from typing import Any, NamedTuple

from . import _abi
from ._requests import Data, encode, item_in, unix_ms
from ._results import Action, Expiring, Item


class Value(NamedTuple):
    data: bytes
    expires_at_ms: int | None
    """None keeps the key's."""


NewValue = Data | Expiring | Action
UpdateFunction = Callable[[Item | None], NewValue]
Items = list[Item | None]
TransactionFunction = Callable[[Items], Sequence[NewValue] | Action | None]
Verdict = list[Value | Action] | Action
"""A change for each key, or a refusal: KEEP or DECLINE."""
Decide = Callable[[Items], Verdict]

_NO_LISTS = (Action, Expiring, str, bytes, bytearray, memoryview, Mapping, Set)


class _Thread(threading.local):
    is_called_back = False


thread = _Thread()


def _checked(new: NewValue) -> Value | Action:
    if isinstance(new, Expiring):
        return Value(encode(new.value), 0 if new.expires_at is None else unix_ms(new.expires_at))
    return new if isinstance(new, Action) else Value(encode(new), None)


def of_update(function: UpdateFunction) -> Decide:
    def decide(items: Items) -> Verdict:
        change = _checked(function(items[0]))
        if change is Action.REMOVE:
            return [change] if items[0] else Action.KEEP
        return change if isinstance(change, Action) else [change]

    return decide


def of_transaction(function: TransactionFunction) -> Decide:
    def decide(items: Items) -> Verdict:
        changes = function(list(items))
        if changes is None or changes is Action.KEEP or changes is Action.DECLINE:
            return changes or Action.KEEP
        if isinstance(changes, _NO_LISTS) or len(changes) != len(items):
            raise ValueError("the function must return a list with one change for each key")
        checked = [_checked(change) for change in changes]
        return Action.DECLINE if Action.DECLINE in checked else checked

    return decide


class Callback:
    """Becomes the function of a request. It must last until that has ended."""

    def __init__(self, request: _abi.Request, decide: Decide) -> None:
        self.raised: BaseException | None = None
        """By the last run, which then changed nothing."""
        self._decide = decide
        self._verdict: Verdict = Action.KEEP  # The library reads its values after the run has returned.
        request.is_snapshot = False
        if request.op == _abi.UPDATE:
            self._function = _abi.UpdateFunction(self._update)
            request.update = ctypes.cast(self._function, ctypes.c_void_p)
        else:
            self._function = _abi.TransactionFunction(self._transact)
            request.transaction = ctypes.cast(self._function, ctypes.c_void_p)

    def _transact(self, _: object, items: Any, count: int) -> int:
        return self._run([item.contents for item in items[:count]])

    def _update(self, _: object, item: "ctypes._Pointer[_abi.Item]") -> int:
        action = self._run([item.contents])
        return int(item.contents.action) if action == _abi.WRITE else action

    def _run(self, items: Sequence[_abi.Item]) -> int:
        """Nothing may leave this by an exception, after which ctypes would return any action."""
        try:
            thread.is_called_back, self.raised = True, None
            self._verdict = self._decide([item_in(item) if item.present else None for item in items])
            if isinstance(self._verdict, Action):
                return self._verdict.value
            for item, change in zip(items, self._verdict):
                item.action = change.value if isinstance(change, Action) else _abi.WRITE
                if isinstance(change, Value):
                    item.value = ctypes.cast(ctypes.c_char_p(change.data), ctypes.c_void_p).value
                    item.value_size = len(change.data)
                    if change.expires_at_ms is not None:
                        item.expires_at_ms = change.expires_at_ms
            return _abi.WRITE
        except BaseException as exception:
            self.raised = exception
            return Action.KEEP.value
        finally:
            thread.is_called_back = False
