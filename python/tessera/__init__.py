"""Clients for the Tessera key-value store, on libtessera.so."""

from ._asyncio import AsyncClient
from ._client import Client
from ._notices import Message, Subscription
from ._polled import PolledClient
from ._pump import Pending
from ._requests import Step
from ._results import (
    Action,
    Change,
    Commit,
    Entry,
    Error,
    Expiring,
    IdSpent,
    Item,
    Lease,
    OutcomeUnknown,
    Repeat,
    Status,
    StepResult,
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
    "Expiring",
    "IdSpent",
    "Item",
    "Lease",
    "Message",
    "OutcomeUnknown",
    "Pending",
    "PolledClient",
    "Repeat",
    "Status",
    "Step",
    "StepResult",
    "Subscription",
    "Version",
    "Write",
]
