"""Clients for the Tessera key-value store, on libtessera.so."""

from ._asyncio import AsyncClient
from ._client import Client, Pending
from ._requests import Put, Step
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
    StepResult,
    Type,
    Version,
    Write,
)

__all__ = [
    "Action",
    "AsyncClient",
    "Change",
    "Client",
    "Commit",
    "Entry",
    "Error",
    "Item",
    "Lease",
    "OutcomeUnknown",
    "Pending",
    "Put",
    "Status",
    "Step",
    "StepResult",
    "Type",
    "Version",
    "Write",
]
