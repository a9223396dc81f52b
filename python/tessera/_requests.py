"""Builds the library's requests from Python's arguments, and Python's results from the library's."""

import ctypes
import math
from collections.abc import Sequence
from typing import TypeVar, TypedDict, Unpack

from . import _abi
from ._results import Commit, Entry, Error, Item, Status, StepResult, Version, Write

Data = bytes | bytearray | memoryview | str
Typed = TypeVar("Typed", Item, Entry)


class Conditions(TypedDict, total=False):
    """A write takes at most one of these."""

    if_version: Version | None
    if_absent: bool
    if_present: bool


class Expiry(TypedDict, total=False):
    """A write takes at most one of these. With none, a put removes the expiry and other writes keep it."""

    ttl: float | None
    expires_at: float | None
    keep_ttl: bool


class StepOptions(Conditions, Expiry, total=False):
    pass


class WriteOptions(StepOptions, total=False):
    request_id: Data | None
    group: Data | None
    timeout: float | None


def encode(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    return data.encode() if isinstance(data, str) else memoryview(data).tobytes()


def in_range(name: str, number: int, low: int, high: int) -> int:
    """ctypes would silently wrap a number that does not fit."""
    if not low <= number < high:
        raise Error(Status.INVALID, f"{name} is out of range")
    return number


def milliseconds(name: str, seconds: float, limit: int) -> int:
    exact = seconds * 1000
    return in_range(name, math.ceil(round(exact, 3)) if abs(exact) < limit else 0, 1, limit)


def set_version(raw: _abi.Request, version: Version) -> None:
    raw.slot, raw.number = (in_range("a version", part, 0, 2**64) for part in version)


def _set_options(raw: _abi.Request, options: WriteOptions) -> None:
    if unknown := options.keys() - WriteOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    version, ttl, expires_at = options.get("if_version"), options.get("ttl"), options.get("expires_at")
    conditions = {
        _abi.IF_VERSION: version is not None,
        _abi.IF_ABSENT: options.get("if_absent"),
        _abi.IF_PRESENT: options.get("if_present"),
    }
    expiries = {
        _abi.EXPIRY_AFTER: ttl is not None,
        _abi.EXPIRY_AT: expires_at is not None,
        _abi.EXPIRY_KEEP: options.get("keep_ttl"),
    }
    for field, choices in ("condition", conditions), ("expiry", expiries):
        chosen = [code for code, given in choices.items() if given]
        if len(chosen) > 1:
            raise Error(Status.INVALID, f"a write takes only one {field}")
        setattr(raw, field, sum(chosen))
    if version is not None:
        set_version(raw, version)
    if ttl is not None:
        raw.expiry_ms = milliseconds("ttl", ttl, 2**63)
    if expires_at is not None:
        raw.expiry_ms = milliseconds("expires_at", expires_at, 2**63)
    if (request_id := options.get("request_id")) is not None:
        raw.request_id = request_id = encode(request_id)
        raw.request_id_size = len(request_id)
        if not request_id:
            raise ValueError("the request id is empty; pass None for no id")
    if (group := options.get("group")) is not None:
        raw.group = group = encode(group)
        raw.group_size = len(group)
        if not group:
            raise ValueError("the group's name is empty; pass None for no group")
    if (timeout := options.get("timeout")) is not None:
        raw.timeout_ms = milliseconds("timeout", timeout, 2**32)


def request(op: int, key: Data, **options: Unpack[WriteOptions]) -> _abi.Request:
    key = encode(key)
    raw = _abi.Request(_abi.REQUEST_BYTES, op, 0, key, len(key))
    if options:
        _set_options(raw, options)
    return raw


def put(key: Data, value: Data, type: int = 0, **options: Unpack[WriteOptions]) -> _abi.Request:
    raw = request(_abi.PUT, key, **options)
    raw.value = value = encode(value)
    raw.value_size = len(value)
    if type:
        raw.type = in_range("type", type, 0, 2**32)
    return raw


def increment(key: Data, delta: int, **options: Unpack[WriteOptions]) -> _abi.Request:
    raw = request(_abi.INCREMENT, key, **options)
    raw.delta = in_range("delta", delta, -(2**63), 2**63)
    return raw


def expire(key: Data, **options: Unpack[WriteOptions]) -> _abi.Request:
    """With no expiry among the options, it removes the key's."""
    raw = request(_abi.EXPIRE, key, **options)
    raw.expiry = raw.expiry or _abi.EXPIRY_NEVER
    return raw


class Put:
    """What the function of an update or a transaction returns to set a key's type and expiry too.

    The arguments mean what they do for a put.
    """

    def __init__(self, value: Data, *, type: int = 0, **expiry: Unpack[Expiry]) -> None:
        if unknown := expiry.keys() - Expiry.__annotations__.keys():
            raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
        self.value, self.type, self.expiry = value, type, expiry


class Step:
    """What a transaction does to one key. Make one with a static method."""

    def __init__(self, raw: _abi.Request) -> None:
        self._raw = raw

    @staticmethod
    def get(key: Data) -> "Step":
        return Step(request(_abi.GET, key))

    @staticmethod
    def check(key: Data, **condition: Unpack[Conditions]) -> "Step":
        """Changes nothing, and stops the transaction unless the condition holds."""
        raw = request(_abi.GET, key, **condition)
        if raw.condition == _abi.ALWAYS:
            raise Error(Status.INVALID, "a check needs a condition")
        return Step(raw)

    @staticmethod
    def put(key: Data, value: Data, *, type: int = 0, **options: Unpack[StepOptions]) -> "Step":
        return Step(put(key, value, type, **options))

    @staticmethod
    def delete(key: Data, **condition: Unpack[Conditions]) -> "Step":
        return Step(request(_abi.DELETE, key, **condition))

    @staticmethod
    def increment(key: Data, delta: int = 1, **options: Unpack[StepOptions]) -> "Step":
        return Step(increment(key, delta, **options))

    @staticmethod
    def expire(key: Data, **options: Unpack[StepOptions]) -> "Step":
        return Step(expire(key, **options))


def transaction(steps: Sequence[Step], **options: Unpack[WriteOptions]) -> _abi.Request:
    raw = request(_abi.TRANSACTION, b"", **options)
    array = (_abi.Request * len(steps))(*(step._raw for step in steps))
    raw.steps, raw.step_count = ctypes.addressof(array), len(steps)
    raw.keeps_alive = (array, list(steps))
    return raw


def _expiry(expires_at_ms: int) -> float | None:
    return expires_at_ms / 1000 if expires_at_ms else None


def _typed(made: Typed, raw: _abi.Result | _abi.Entry) -> Typed:
    if raw.type:
        made.type = raw.type
    return made


def as_version(raw: _abi.Result | _abi.Entry) -> Version:
    return Version(raw.slot, raw.number)


def as_value(raw: _abi.Result) -> bytes | None:
    return None if raw.status else ctypes.string_at(raw.value, raw.value_size)


def as_item(raw: _abi.Result | _abi.Entry) -> Item | None:
    if raw.status:
        return None
    return _typed(
        Item(ctypes.string_at(raw.value, raw.value_size), as_version(raw), _expiry(raw.expires_at_ms)), raw
    )


def as_write(raw: _abi.Result) -> Write:
    return Write(not raw.status, as_version(raw), bool(raw.repeated))


def as_page(raw: _abi.Result) -> tuple[list[Entry], int]:
    def entry_of(entry: _abi.Entry) -> Entry:
        key, value = ctypes.string_at(entry.key, entry.key_size), ctypes.string_at(
            entry.value, entry.value_size
        )
        return _typed(Entry(key, value, _expiry(entry.expires_at_ms)), entry)

    return [entry_of(entry) for entry in raw.entries[: raw.entry_count]], raw.cursor


def as_commit(raw: _abi.Result) -> Commit:
    steps = [
        StepResult(Status(entry.status), None if raw.status else as_item(entry), entry.counter)
        for entry in raw.entries[: raw.entry_count]
    ]
    return Commit(not raw.status, bool(raw.repeated), steps)
