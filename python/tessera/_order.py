"""Keeps the order of a client's writes to one key, although it has several connections.

The library keeps that order within a connection. So a key is tied to the connection that is writing it, and
stays tied if the write may still take effect. A read of such a key, or a transaction that has another key
first, goes to any connection, so the key is first read on its own. That settles the write.
"""

from collections.abc import Callable, Mapping
from typing import TypeVar

from . import _abi
from ._connection import Connection
from ._results import Error, Status

T = TypeVar("T")
Numbered = Mapping[int, _abi.Request]

_GROUPS = 1 << 16  # Keys are tied in groups, which bounds the memory.


def _group_of(key: bytes) -> int:
    return hash(key) % _GROUPS


class Order:
    def __init__(self) -> None:
        self._tied: dict[int, Connection] = {}
        self.unsettled: dict[bytes, Connection] = {}  # The keys of unknown writes.
        self.unsettled_prefixes: dict[bytes, Connection] = {}  # No read settles all the keys of one.

    def connection_of(self, key: bytes) -> Connection | None:
        return self._tied.get(_group_of(key))

    def in_doubt_on(self, key: bytes) -> set[Connection]:
        """The connections on which an unknown write of the key may still take effect."""
        writers = {each for prefix, each in list(self.unsettled_prefixes.items()) if key.startswith(prefix)}
        return writers | {writer} if (writer := self.unsettled.get(key)) else writers

    def run(
        self, connection: Connection, writes: Numbered, decode: Callable[[_abi.Result], T], timeout: float
    ) -> tuple[dict[int, T], list[Error], Numbered]:
        """Returns the answers, the failures, and the writes that are tied to other connections.

        The caller holds the connection. A signal's exception at any step leaves too much tied, at worst.
        """
        groups = {_group_of(key) for write in writes.values() for key in write.keys}
        fresh = [group for group in groups if self._tied.get(group) is not connection]
        for group in fresh:
            self._tied.setdefault(group, connection)
        mine, others = [], {}
        for number, write in writes.items():
            if self._tied.setdefault(_group_of(write.keys[0]), connection) is connection:
                mine.append(number)
            else:
                others[number] = write
        in_doubt = True
        try:
            answers, failures = (
                connection.run([writes[n] for n in mine], decode, timeout) if mine else ({}, [])
            )
            in_doubt = any(failure.status == Status.UNKNOWN for failure in failures)
        finally:
            if in_doubt:
                self.unsettled.update({key: connection for n in mine for key in writes[n].keys})
                self.unsettled_prefixes.update(
                    {writes[n].keys[0]: connection for n in mine if writes[n].op == _abi.DELETE_PREFIX}
                )
        if not in_doubt:
            for group in fresh:
                if self._tied.get(group) is connection:
                    del self._tied[group]
        for index in answers if self.unsettled and not in_doubt else ():
            for key in writes[mine[index]].keys:
                self.unsettled.pop(key, None)
        return {mine[index]: answer for index, answer in answers.items()}, failures, others
