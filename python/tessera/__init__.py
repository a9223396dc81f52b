"""Clients for the Tessera key-value store, on libtessera.so."""

from ._asyncio import AsyncClient
from ._client import Client
from ._polled import PolledClient
from ._pump import Pending
from ._results import Action, Change, Entry, Error, Expiring, Item, OutcomeUnknown, Status, Version, Write

__all__ = [
    "Action",
    "AsyncClient",
    "Change",
    "Client",
    "Entry",
    "Error",
    "Expiring",
    "Item",
    "OutcomeUnknown",
    "Pending",
    "PolledClient",
    "Status",
    "Version",
    "Write",
]
