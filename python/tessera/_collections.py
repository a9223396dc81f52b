"""Commands on hashes, sets, sorted sets and lists, in the bytes that src/collection/packed.h describes."""

import functools
import struct
from collections.abc import Iterable
from typing import Any

from . import _abi

Word = bytes | bytearray | memoryview | str | int | float

_NULL, _INTEGER, _SCORE, _BYTES, _ARRAY, _MEMBERS, _FIELDS = range(7)
_LENGTH, _WHOLE, _REAL = struct.Struct("<I"), struct.Struct("<q"), struct.Struct("<d")


@functools.lru_cache(256)
def op_of(name: str) -> int:
    encoded = name.encode()
    return int(_abi.library().tessera_command_op(_abi.Bytes(encoded, len(encoded))))


def _encode(word: Word) -> bytes:
    if isinstance(word, bool):
        raise TypeError("a command takes no bool; pass a number or a string")
    if isinstance(word, int | float):
        return b"%d" % word if isinstance(word, int) else b"%r" % float(word)
    return word.encode() if isinstance(word, str) else memoryview(word).tobytes()


def pack(words: Iterable[Word]) -> bytes:
    return b"".join(_LENGTH.pack(len(word)) + word for word in map(_encode, words))


def _take(reply: bytes, at: int) -> tuple[Any, int]:
    """The element at that offset, and the offset of the next."""
    kind, at = reply[at], at + 1
    if kind == _BYTES:
        end = at + _LENGTH.size + _LENGTH.unpack_from(reply, at)[0]
        return reply[at + _LENGTH.size : end], end
    if kind == _NULL:
        return None, at
    number, at = (_REAL if kind == _SCORE else _WHOLE).unpack_from(reply, at)[0], at + _WHOLE.size
    if kind < _ARRAY:
        return number, at
    items = []
    for _ in range(2 * number if kind == _FIELDS else number):
        item, at = _take(reply, at)
        items.append(item)
    if kind == _FIELDS:
        return dict(zip(items[::2], items[1::2])), at
    return set(items) if kind == _MEMBERS else items, at


def unpack(reply: bytes) -> Any:
    return _take(reply, 0)[0]
