"""The operations of the store, written once for the blocking, polled and asyncio clients.

Each is a generator. It yields a Call, which names the requests to run side by side, and gets their results.
The library never calls back into Python, where an exception from a signal handler could not get out.
"""

import math
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from typing import Any, TypeVar, Unpack

from . import _abi, _requests
from ._requests import Data, Put, Step, WriteOptions
from ._results import (
    Action,
    Change,
    Commit,
    Entry,
    Error,
    Item,
    Lease,
    OutcomeUnknown,
    Status,
    Version,
    Write,
)
from ._session import Call, Session

T = TypeVar("T")
Operation = Generator[Call, list[Any], T]
NewValue = Data | Put | Action

_NO_VERSION = Version(0, 0)


def advance(operation: Operation[Any], ended: Call) -> Call:
    """Gives the operation its results or their failure. StopIteration carries its value once it ends."""
    try:
        results = ended.results()
    except Error as failure:
        return operation.throw(failure)
    return operation.send(results)


def _one(request: _abi.Request, decode: Callable[[_abi.Result], T]) -> Operation[T]:
    result: T = (yield Call([request], decode))[0]
    return result


def _read(key: Data, timeout: float | None) -> _abi.Request:
    return (
        _requests.request(_abi.GET, key)
        if timeout is None
        else _requests.request(_abi.GET, key, timeout=timeout)
    )


def get(_: Session, key: Data, *, timeout: float | None = None) -> Operation[bytes | None]:
    return _one(_read(key, timeout), _requests.as_value)


def get_item(_: Session, key: Data, *, timeout: float | None = None) -> Operation[Item | None]:
    """The value with its version, expiry and type."""
    return _one(_read(key, timeout), _requests.as_item)


def get_if_changed(
    _: Session, key: Data, version: Version, *, timeout: float | None = None
) -> Operation[Change | None]:
    """None if the key is still at that version. The value is then usually not fetched."""

    def decode(raw: _abi.Result) -> Change | None:
        now = _requests.as_version(raw)
        return None if now == version and now != _NO_VERSION else Change(_requests.as_item(raw), now)

    request = _read(key, timeout)
    request.if_changed = True
    _requests.set_version(request, version)
    return _one(request, decode)


def multi_get(
    _: Session, keys: Iterable[Data], *, timeout: float | None = None
) -> Operation[list[bytes | None]]:
    """Reads the keys side by side, each at a moment of its own."""
    return (yield Call([_read(key, timeout) for key in keys], _requests.as_value))


def put(
    _: Session, key: Data, value: Data, *, type: int = 0, **options: Unpack[WriteOptions]
) -> Operation[Write]:
    """Without `ttl`, `expires_at` or `keep_ttl`, this removes the key's expiry."""
    return _one(_requests.put(key, value, type, **options), _requests.as_write)


def multi_put(
    _: Session, pairs: Mapping[Any, Data] | Iterable[tuple[Data, Data]], **options: Unpack[WriteOptions]
) -> Operation[list[Write]]:
    """Writes the keys side by side. It is no transaction: if it raises, others may have been applied."""
    items = pairs.items() if isinstance(pairs, Mapping) else pairs
    return (yield Call([_requests.put(key, value, **options) for key, value in items], _requests.as_write))


def create(session: Session, key: Data, value: Data, **options: Unpack[WriteOptions]) -> Operation[Write]:
    """Puts only if the key is absent."""
    options["if_absent"] = True
    return put(session, key, value, **options)


def delete(_: Session, key: Data, **options: Unpack[WriteOptions]) -> Operation[Write]:
    return _one(_requests.request(_abi.DELETE, key, **options), _requests.as_write)


def increment(_: Session, key: Data, delta: int = 1, **options: Unpack[WriteOptions]) -> Operation[int]:
    """Adds to a decimal 64-bit integer, and returns the sum. An absent key counts as 0.

    There is no sum if a condition is false, so that raises Error.
    """
    counter = yield from _one(
        _requests.increment(key, delta, **options), lambda raw: None if raw.status else int(raw.counter)
    )
    if counter is None:
        raise Error(Status.CONFLICT, "the condition was false")
    return counter


def expire(_: Session, /, key: Data, ttl: float | None = None, **options: Any) -> Operation[Write]:
    """Sets the expiry, from `ttl` or `expires_at`. It takes the other options of any write too."""
    if ttl is None and options.get("expires_at") is None:
        raise Error(Status.INVALID, "expire needs ttl or expires_at")
    return _one(_requests.expire(key, ttl=ttl, **options), _requests.as_write)


def persist(_: Session, key: Data, **options: Unpack[WriteOptions]) -> Operation[Write]:
    return _one(_requests.expire(key, **options), _requests.as_write)


def ttl(session: Session, key: Data, *, timeout: float | None = None) -> Operation[float | None]:
    """The time left: math.inf without an expiry, None for an absent key."""
    item = yield from get_item(session, key, timeout=timeout)
    if item is None:
        return None
    return math.inf if item.expires_at is None else max(item.expires_at - session.time(), 0.0)


def mark(_: Session, key: Data, ttl: float, *, timeout: float | None = None) -> Operation[Version]:
    """The key's version. An absent key is given one, which lasts for `ttl` or until the key is written."""
    return _one(_requests.request(_abi.MARK, key, ttl=ttl, timeout=timeout), _requests.as_version)


def scan_page(
    _: Session,
    prefix: Data = b"",
    cursor: int = 0,
    *,
    values: bool = False,
    count: int = 0,
    group: Data | None = None,
    timeout: float | None = None,
) -> Operation[tuple[list[Entry], int]]:
    """One page of a scan, which may be empty, and the cursor of the next. That is 0 after the last."""
    request = _requests.request(_abi.SCAN, prefix, group=group, timeout=timeout)
    request.with_values = bool(values)
    request.cursor = _requests.in_range("cursor", cursor, 0, 2**64)
    request.count = _requests.in_range("count", count, 0, 2**32)
    return _one(request, _requests.as_page)


def erase_group(_: Session, group: Data, *, timeout: float | None = None) -> Operation[int]:
    """Deletes every key of the group, and returns how many. After OutcomeUnknown, call it again."""
    return _one(
        _requests.request(_abi.ERASE_GROUP, b"", group=group, timeout=timeout), lambda raw: int(raw.counter)
    )


def delete_prefix(session: Session, prefix: Data) -> Operation[int]:
    """Scans the whole store, deletes the keys that start with `prefix`, and returns how many.

    Each goes at a moment of its own. After OutcomeUnknown, call it again.
    """
    deleted, cursor = 0, None
    while cursor != 0:
        entries: list[Entry] = []
        try:
            entries, cursor = yield from scan_page(session, prefix, cursor or 0, count=2048)
            deleted += sum(
                (
                    yield Call(
                        [_requests.request(_abi.DELETE, entry.key) for entry in entries],
                        lambda raw: not raw.status,
                    )
                )
            )
        except Error as failure:
            raise OutcomeUnknown(Status.UNKNOWN, failure.message) if deleted or entries else failure
    return deleted


def _lease(request: _abi.Request) -> Operation[Lease | None]:
    return _one(request, lambda raw: None if raw.status else Lease(raw.counter, raw.expires_at_ms / 1000))


def _on_token(key: Data, token: int, ttl: float | None, timeout: float | None) -> _abi.Request:
    request = _requests.request(_abi.LEASE, key, ttl=ttl, timeout=timeout)
    request.expiry, request.delta = _abi.EXPIRY_AFTER, _requests.in_range("token", token, 1, 2**63)
    return request


def acquire_lease(
    _: Session, key: Data, owner: Data, ttl: float, *, timeout: float | None = None
) -> Operation[Lease | None]:
    """None if another owner holds it. `owner` must differ from that of every other process."""
    request = _requests.put(key, owner, ttl=ttl, timeout=timeout)
    request.op = _abi.LEASE
    return _lease(request)


def renew_lease(
    _: Session, key: Data, token: int, ttl: float, *, timeout: float | None = None
) -> Operation[Lease | None]:
    """None if the lease has been released, or has a later token."""
    _requests.milliseconds("ttl", ttl, 2**63)  # None would release it.
    return _lease(_on_token(key, token, ttl, timeout))


def release_lease(_: Session, key: Data, token: int, *, timeout: float | None = None) -> Operation[bool]:
    """False if the lease has a later token."""
    return _one(_on_token(key, token, None, timeout), lambda raw: not raw.status)


def commit(
    _: Session,
    steps: Iterable[Step],
    *,
    request_id: Data | None = None,
    group: Data | None = None,
    one_try: bool = False,
    timeout: float | None = None,
) -> Operation[Commit]:
    """Carries out the steps, each on a different key, all at one instant or not at all.

    The first step's key remembers the request id.
    """
    request = _requests.transaction(list(steps), request_id=request_id, group=group, timeout=timeout)
    request.one_try = one_try
    return _one(request, _requests.as_commit)


def snapshot(
    session: Session, keys: Iterable[Data], *, timeout: float | None = None
) -> Operation[list[Item | None]]:
    """Reads the keys as they were at one instant."""
    read = yield from commit(session, map(Step.get, keys), timeout=timeout)
    return [step.item for step in read.steps]


class _Deadline:
    """One limit for all the requests of an operation."""

    def __init__(self, session: Session, timeout: float | None) -> None:
        if timeout is not None:
            _requests.milliseconds("timeout", timeout, 2**32)
        self._end = time.monotonic() + (session.timeout if timeout is None else timeout)

    def left(self) -> float:
        left = self._end - time.monotonic()
        if left <= 0:
            raise Error(Status.UNAVAILABLE, "the deadline passed before a change could be written")
        return max(left, 0.001)


def _unchanged(item: Item | None) -> _requests.Conditions:
    return {"if_absent": True} if item is None else {"if_version": item.version}


def _change(
    key: Data, item: Item | None, change: NewValue, expiry: _requests.Expiry, **options: Any
) -> _abi.Request:
    """The write that makes the change, on condition that the key still holds the item."""
    options |= _unchanged(item)
    if isinstance(change, Action):
        return _requests.request(_abi.GET if change is Action.KEEP else _abi.DELETE, key, **options)
    if isinstance(change, Put):
        return _requests.put(key, change.value, change.type, **change.expiry, **options)
    return _requests.put(key, change, item.type if item else 0, **(expiry or {"keep_ttl": True}), **options)


def _new_expiry(ttl: float | None, expires_at: float | None) -> _requests.Expiry:
    return {} if ttl is None and expires_at is None else {"ttl": ttl, "expires_at": expires_at}


def update(
    session: Session,
    key: Data,
    function: Callable[[Item | None], NewValue],
    *,
    ttl: float | None = None,
    expires_at: float | None = None,
    request_id: Data | None = None,
    timeout: float | None = None,
) -> Operation[Write]:
    """Reads, calls `function` for the new value, and writes, atomically. By default the expiry is kept.

    The function runs again after each conflict. If it raises, nothing is written.
    """
    deadline, key = _Deadline(session, timeout), _requests.encode(key)
    while True:
        # This read also looks for the id, so that the function never refuses the result of its own order.
        read = yield from commit(session, [Step.get(key)], request_id=request_id, timeout=deadline.left())
        if read.repeated:
            return Write(True, _NO_VERSION, True)
        item = read.steps[0].item
        change = function(item)
        if change is Action.KEEP or (change is Action.REMOVE and item is None):
            return Write(False, item.version if item else _NO_VERSION, False)
        expiry = _new_expiry(ttl, expires_at)
        request = _change(key, item, change, expiry, request_id=request_id, timeout=deadline.left())
        if write := (yield from _one(request, _requests.as_write)):
            return write


def transact(
    session: Session,
    keys: Iterable[Data],
    function: Callable[[list[Item | None]], Sequence[NewValue] | None],
    *,
    ttl: float | None = None,
    expires_at: float | None = None,
    request_id: Data | None = None,
    timeout: float | None = None,
) -> Operation[Commit]:
    """Like update, for several keys. The function is shown them as they were at one instant.

    It returns a new value or an Action for each key, or None to refuse. The first key remembers the id.
    """
    deadline, names = _Deadline(session, timeout), [_requests.encode(key) for key in keys]
    while True:
        read = yield from commit(
            session, map(Step.get, names), request_id=request_id, timeout=deadline.left()
        )
        if read.repeated:
            return read
        items = [step.item for step in read.steps]
        changes = function(list(items))
        if changes is None:
            return Commit(False, False, [])
        if isinstance(changes, (str, bytes)) or len(changes) != len(names):
            raise Error(Status.INVALID, "the function must return one change for each key")
        steps = [Step(_change(*each, _new_expiry(ttl, expires_at))) for each in zip(names, items, changes)]
        if done := (yield from commit(session, steps, request_id=request_id, timeout=deadline.left())):
            return done
