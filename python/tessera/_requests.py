"""Builds the library's requests from Python's arguments, and Python's results from the library's."""

import ctypes
import math
import time
from collections.abc import Callable
from typing import Any, TypedDict, TypeVar, Unpack

from . import _abi, _collections
from ._collections import Word
from ._results import (
    Commit,
    Entry,
    Error,
    Item,
    Lease,
    Status,
    StepResult,
    Version,
    Write,
    error_of,
    is_answer,
)

T = TypeVar("T")
Data = bytes | bytearray | memoryview | str

NO_VERSION = Version(0, 0)


class Conditions(TypedDict, total=False):
    """A write takes at most one of these."""

    if_version: Version | None
    if_absent: bool
    if_present: bool


class StepOptions(Conditions, total=False):
    """It also takes at most one of these. With none, a put removes the expiry and other writes keep it."""

    ttl: float | None
    expires_at: float | None
    keep_ttl: bool


class WriteOptions(StepOptions, total=False):
    request_id: Data | None


_OPTIONS = WriteOptions.__annotations__.keys()
_FLAGS = {
    "if_absent": ("condition", _abi.IF_ABSENT),
    "if_present": ("condition", _abi.IF_PRESENT),
    "keep_ttl": ("expiry", _abi.EXPIRY_KEEP),
}


def encode(data: Data) -> bytes:
    if isinstance(data, bytes):
        return data
    return data.encode() if isinstance(data, str) else memoryview(data).tobytes()


def in_range(name: str, number: int, low: int = -(2**63), high: int = 2**63) -> int:
    """ctypes would silently wrap a number that does not fit."""
    if not low <= number < high:
        raise Error(Status.INVALID, f"{name} is out of range")
    return number


def milliseconds(name: str, seconds: float, limit: int = 2**63) -> int:
    return in_range(name, math.ceil(seconds * 1000) if abs(seconds) < limit else 0, 1, limit)


def unix_ms(seconds: float) -> int:
    """It rounds, so that an expiry which was read is written back unchanged."""
    return in_range("expires_at", round(seconds * 1000) if abs(seconds) < 2**63 else 0, 1)


def set_version(raw: _abi.Request, version: Version) -> None:
    raw.slot, raw.number = (in_range("a version", part, 0, 2**64) for part in version)


def _choose(raw: _abi.Request, field: str, choice: int) -> None:
    if getattr(raw, field):
        raise Error(Status.INVALID, f"a write takes only one {field}")
    setattr(raw, field, choice)


def _set_options(raw: _abi.Request, options: WriteOptions | StepOptions | Conditions) -> None:
    given: dict[str, Any] = dict(options)
    for name, option in given.items():
        if name not in _OPTIONS:
            raise TypeError(f"unexpected keyword argument {name!r}")
        if option is None or (not option and name in _FLAGS):
            continue
        if name in _FLAGS:
            _choose(raw, *_FLAGS[name])
        elif name == "if_version":
            _choose(raw, "condition", _abi.IF_VERSION)
            set_version(raw, option)
        elif name == "ttl":
            _choose(raw, "expiry", _abi.EXPIRY_AFTER)
            raw.expiry_ms = milliseconds(name, option)
        elif name == "expires_at":
            _choose(raw, "expiry", _abi.EXPIRY_AT)
            raw.expiry_ms = unix_ms(option)
        else:
            raw.request_id = request_id = encode(option)
            raw.request_id_size, raw.asked_at = len(request_id), time.monotonic()
            if not request_id:
                raise ValueError("the request id is empty; pass None for no id")


def request(
    op: int, key: Data, options: WriteOptions | StepOptions | Conditions | None = None, delta: int = 0
) -> _abi.Request:
    key = encode(key)
    raw = _abi.Request(_abi.REQUEST_BYTES, op, 0, key, len(key))
    raw.keys = [key]
    if options:
        _set_options(raw, options)
    if delta != 0:
        raw.delta = in_range("delta", delta)
    return raw


def share_a_key(one: _abi.Request, other: _abi.Request) -> bool:
    """A request by prefix has every key that begins so."""
    for wide, narrow in (one, other), (other, one):
        if wide.op in _abi.BY_PREFIX and any(key.startswith(wide.keys[0]) for key in narrow.keys):
            return True
    return not set(one.keys).isdisjoint(other.keys)


def put(key: Data, value: Data, options: WriteOptions | StepOptions) -> _abi.Request:
    raw = request(_abi.PUT, key, options)
    raw.value = value = encode(value)
    raw.value_size = len(value)
    return raw


def command(
    name: str, key: Data, words: tuple[Word, ...], options: WriteOptions | StepOptions
) -> _abi.Request:
    raw = put(key, _collections.pack((name, *words)), options)
    raw.op = _collections.op_of(name)
    return raw


def expire(key: Data, options: WriteOptions | StepOptions) -> _abi.Request:
    """With no expiry among the options, it removes the key's."""
    raw = request(_abi.EXPIRE, key, options)
    raw.expiry = raw.expiry or _abi.EXPIRY_NEVER
    return raw


def lease(key: Data, token: int, ttl: float | None) -> _abi.Request:
    """Renews it, or with no `ttl` releases it."""
    return request(_abi.LEASE, key, StepOptions(ttl=ttl), in_range("token", token, 1))


class Step:
    """What a transaction does to one key. Make one with a static method."""

    def __init__(self, raw: _abi.Request) -> None:
        self._raw = raw

    @staticmethod
    def get(key: Data, **condition: Unpack[Conditions]) -> "Step":
        """With a condition, it only checks the key."""
        return Step(request(_abi.GET, key, condition))

    @staticmethod
    def put(key: Data, value: Data, **options: Unpack[StepOptions]) -> "Step":
        return Step(put(key, value, options))

    @staticmethod
    def delete(key: Data, **condition: Unpack[Conditions]) -> "Step":
        return Step(request(_abi.DELETE, key, condition))

    @staticmethod
    def increment(key: Data, delta: int = 1, **options: Unpack[StepOptions]) -> "Step":
        return Step(request(_abi.INCREMENT, key, options, delta))

    @staticmethod
    def expire(key: Data, **options: Unpack[StepOptions]) -> "Step":
        """With no expiry among the options, it removes the key's."""
        return Step(expire(key, options))

    @staticmethod
    def command(name: str, key: Data, *words: Word, **options: Unpack[StepOptions]) -> "Step":
        """Its result has a `reply`."""
        return Step(command(name, key, words, options))

    @staticmethod
    def acquire_lease(key: Data, owner: Data, ttl: float) -> "Step":
        raw = put(key, owner, StepOptions(ttl=ttl))
        raw.op = _abi.LEASE
        return Step(raw)

    @staticmethod
    def renew_lease(key: Data, token: int, ttl: float) -> "Step":
        return Step(lease(key, token, float(ttl)))

    @staticmethod
    def release_lease(key: Data, token: int) -> "Step":
        return Step(lease(key, token, None))


def transaction(steps: list[_abi.Request], request_id: Data | None) -> _abi.Request:
    raw = request(_abi.TRANSACTION, b"", WriteOptions(request_id=request_id))
    array = (_abi.Request * len(steps))(*steps)
    raw.steps, raw.step_count, raw.owner = ctypes.addressof(array), len(steps), (array, steps)
    raw.is_snapshot = request_id is None and not any(step.writes for step in steps)
    if steps:
        raw.keys = [step.keys[0] for step in steps]
    return raw


def end_of(raw: _abi.Request, result: _abi.Result, decode: Callable[[_abi.Result], T]) -> T | Error:
    """Every result of every client passes here, so a decoder sees only answers."""
    # A get that meets a collection tells its type and its expiry.
    if raw.takes_any_type and result.status == Status.INVALID and result.counter != _abi.STRING:
        result.status = Status.OK
    return decode(result) if is_answer(result.status) else error_of(result.status, result.message)


def _expiry(expires_at_ms: int) -> float | None:
    return expires_at_ms / 1000 if expires_at_ms else None


def as_value(raw: _abi.Result) -> bytes | None:
    return None if raw.status else ctypes.string_at(raw.value, raw.value_size)


def as_version(raw: _abi.Result | _abi.Item) -> Version:
    return Version(raw.slot, raw.number)


def item_in(raw: _abi.Result | _abi.Item) -> Item:
    return Item(ctypes.string_at(raw.value, raw.value_size), as_version(raw), _expiry(raw.expires_at_ms))


def as_item(raw: _abi.Result) -> Item | None:
    return None if raw.status else item_in(raw)


def as_write(raw: _abi.Result) -> Write:
    return Write(not raw.status, as_version(raw), bool(raw.repeated))


def as_commit(raw: _abi.Result) -> Commit:
    steps = [_abi.library().tessera_step_result(raw, index) for index in range(raw.entry_count)]
    results = [
        StepResult(Status(step.status), None if raw.status else as_item(step), step.counter) for step in steps
    ]
    return Commit(not raw.status, bool(raw.repeated), results)


def as_lease(raw: _abi.Result) -> Lease | None:
    return None if raw.status else Lease(raw.counter, raw.expires_at_ms / 1000)


def as_page(raw: _abi.Result) -> tuple[list[Entry], int]:
    return [
        Entry(
            ctypes.string_at(entry.key, entry.key_size),
            ctypes.string_at(entry.value, entry.value_size),
            _expiry(entry.expires_at_ms),
        )
        for entry in raw.entries[: raw.entry_count]
    ], raw.cursor
