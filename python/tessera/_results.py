"""What calls return and raise."""

import traceback
from collections.abc import Sequence
from enum import Enum, IntEnum
from typing import Any, NamedTuple

from ._collections import unpack


class Status(IntEnum):
    """How a request ended. tessera.h gives the meanings."""

    OK = 0
    ABSENT = 1
    CONFLICT = 2
    INVALID = 3
    FULL = 4
    BUSY = 5
    UNAVAILABLE = 6
    LOST = 7
    UNKNOWN = 8
    DENIED = 9
    SPENT = 10


class Error(Exception):
    """A request failed. Unless it is an OutcomeUnknown or IdSpent, it was not applied and never will be."""

    def __init__(self, status: Status, message: str) -> None:
        super().__init__(status, message)
        self.status = status
        self.message = message

    def __str__(self) -> str:
        return f"{self.status.name.lower()}: {self.message}"


class OutcomeUnknown(Error):
    """The write may have been applied, or may still be. Repeat it only with a request id or if_version."""


class IdSpent(Error):
    """A different write with this request id has been applied. If both stand for one order, that is done."""


def error_of(status: int, message: bytes) -> Error:
    kind = {Status.UNKNOWN: OutcomeUnknown, Status.SPENT: IdSpent}.get(Status(status), Error)
    return kind(Status(status), message.decode(errors="replace"))


def is_answer(status: int) -> bool:
    """Whether a call returns. Only these statuses may become None or a false result."""
    return status in (Status.OK, Status.ABSENT, Status.CONFLICT)


def is_foreign(error: Error) -> bool:
    """Whether a caught Error has come through other code than this package's, such as a signal handler."""
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_globals.get("__package__") != __package__ for frame, _ in frames)


def for_writer(error: Error) -> Error:
    """What a write may raise. A signal handler's Error would tell its caller that nothing was written."""
    if isinstance(error, OutcomeUnknown) or not is_foreign(error):
        return error
    return OutcomeUnknown(Status.UNKNOWN, f"a signal handler raised {error}")


def error_of_call(failures: Sequence[Error], changed_keys: int) -> Error:
    """What a call of several requests raises. A plain Error means that none of them was applied."""
    error = max(failures, key=lambda failure: failure.status == Status.UNKNOWN)
    if changed_keys == 0 or isinstance(error, OutcomeUnknown):
        return error
    return OutcomeUnknown(Status.UNKNOWN, f"it has changed {changed_keys} keys, and then failed as {error}")


class Version(NamedTuple):
    """Names one value of one key."""

    slot: int
    number: int


class Item(NamedTuple):
    value: bytes
    version: Version
    expires_at: float | None
    """Unix time in seconds."""


class Entry(NamedTuple):
    key: bytes
    value: bytes
    """Empty unless the scan asked for values."""
    expires_at: float | None


class Write(NamedTuple):
    """How a write ended. It is true if it was applied, and false if its condition or its key was missing."""

    applied: bool
    version: Version
    repeated: bool
    """An earlier call had applied it, with the same request id."""

    def __bool__(self) -> bool:
        return self.applied


class StepResult(NamedTuple):
    """How one step of a transaction ended."""

    status: Status
    """OK, ABSENT if the step found no value, or CONFLICT if its condition stopped the transaction.

    It is INVALID if the step only read, and the key holds another type.
    """
    item: Item | None
    """What the step read or wrote. The value is empty unless it was a plain get."""
    counter: int

    @property
    def reply(self) -> Any:
        """Of a Step.command that was applied."""
        if self.item is None:
            raise Error(self.status, "the step has no reply")
        return unpack(self.item.value)


class Repeat(Enum):
    """What a repeat returns in place of a sum or a reply, which was not kept."""

    REPEATED = 0


class Commit(NamedTuple):
    """How a transaction ended. It is true if it was applied, and false if it was refused."""

    applied: bool
    repeated: bool
    steps: list[StepResult]
    """Empty if it was repeated, or if its function refused."""

    def __bool__(self) -> bool:
        return self.applied


class Lease(NamedTuple):
    """A lease that is held."""

    token: int
    """It is higher than that of every earlier holder."""
    expires_at: float


class Change(NamedTuple):
    """What get_if_changed returns for a key that is no longer at the given version."""

    item: Item | None
    version: Version
    """Pass this to the next call. An absent key may have one too."""


class Expiring(NamedTuple):
    """What a function returns to set a key's expiry too. A plain value keeps it."""

    value: bytes | bytearray | memoryview | str
    expires_at: float | None
    """Unix time in seconds, or None for never."""


class Action(Enum):
    """What a function may return in place of a new value."""

    KEEP = 0
    REMOVE = 2
    DECLINE = 3
    """As KEEP, and no other attempt with this request id may change the key either."""
