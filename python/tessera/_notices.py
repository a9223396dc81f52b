"""Watches and channels, written once for the blocking, polled and asyncio clients."""

import ctypes
from typing import NamedTuple

from . import _abi, _requests
from ._operations import Call, one
from ._requests import NO_VERSION, Data, encode, request
from ._results import Change, Version


class Message(NamedTuple):
    channel: bytes
    data: bytes


class Subscription(NamedTuple):
    """A place among the messages of a channel or a pattern. Any client of the cluster can listen from it."""

    name: bytes
    flags: int
    position: bytes


def _on_channel(op: int, name: Data, flags: int) -> _abi.Request:
    raw = request(op, name)
    raw.count = flags
    return raw


def _flags(pattern: bool, sharded: bool) -> int:
    return (_abi.PATTERN if pattern else 0) | (_abi.SHARDED if sharded else 0)


def _set_interval(raw: _abi.Request, every: float | None) -> None:
    raw.delta = 0 if every is None else _requests.milliseconds("every", every, 2**32)


def watch(
    key: Data, version: Version = NO_VERSION, *, every: float | None = None, timeout: float | None = None
) -> Call[Change | None]:
    """Waits until the key is no longer at that version, or gives None at the timeout.

    With no version it gives the key as it is. `every` is the time between looks.
    """

    def decode(result: _abi.Result) -> Change | None:
        return None if result.repeated else Change(_requests.as_item(result), _requests.as_version(result))

    raw = request(_abi.WATCH, key)
    _requests.set_version(raw, version)
    _set_interval(raw, every)
    return one(raw, decode, timeout)


def publish(
    channel: Data, message: Data, *, sharded: bool = False, timeout: float | None = None
) -> Call[None]:
    """After OutcomeUnknown the message arrives once or never."""
    raw = _on_channel(_abi.PUBLISH, channel, _flags(False, sharded))
    raw.value = message = encode(message)
    raw.value_size = len(message)
    return one(raw, lambda _: None, timeout)


def subscribe(
    channel: Data, *, pattern: bool = False, sharded: bool = False, timeout: float | None = None
) -> Call[Subscription]:
    """Every later message lies behind the subscription."""
    name, flags = encode(channel), _flags(pattern, sharded)

    def decode(result: _abi.Result) -> Subscription:
        return Subscription(name, flags, ctypes.string_at(result.value, result.value_size))

    return one(_on_channel(_abi.SUBSCRIBE, name, flags), decode, timeout)


def listen(
    subscription: Subscription, *, wait: bool = True, every: float | None = None, timeout: float | None = None
) -> Call[tuple[list[Message], Subscription]]:
    """Gives the next messages, or none at the timeout, and the subscription for the next call.

    An Error with Status.LOST means that messages have been missed. After any other, call it again.
    """

    def decode(result: _abi.Result) -> tuple[list[Message], Subscription]:
        messages = [Message(entry.key, entry.value) for entry in _requests.as_page(result)[0]]
        return messages, subscription._replace(position=ctypes.string_at(result.value, result.value_size))

    raw = _on_channel(_abi.LISTEN, subscription.name, subscription.flags | (0 if wait else _abi.AT_ONCE))
    raw.value, raw.value_size = subscription.position, len(subscription.position)
    _set_interval(raw, every)
    return one(raw, decode, timeout)


def unsubscribe(subscription: Subscription, *, timeout: float | None = None) -> Call[bool]:
    """The subscriber is no longer counted. False if this client has none of that name."""
    raw = _on_channel(_abi.UNSUBSCRIBE, subscription.name, subscription.flags)
    return one(raw, lambda result: not result.status, timeout)


def subscribers(
    channel: Data, *, pattern: bool = False, sharded: bool = False, timeout: float | None = None
) -> Call[int]:
    """How many in the whole cluster have subscribed with exactly that name."""
    raw = _on_channel(_abi.SUBSCRIBERS, channel, _flags(pattern, sharded))
    return one(raw, lambda result: int(result.counter), timeout)


def channels(
    matching: Data = "*", *, sharded: bool = False, timeout: float | None = None
) -> Call[list[bytes]]:
    """Those that have a subscriber, in the whole cluster."""
    raw = _on_channel(_abi.SUBSCRIBERS, matching, _flags(False, sharded) | _abi.MATCHING)
    return one(raw, lambda result: [entry.key for entry in _requests.as_page(result)[0]], timeout)
