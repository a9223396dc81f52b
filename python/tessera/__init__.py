"""A blocking client for the Tessera key-value store, on libtessera.so."""

from ._client import Client
from ._results import Action, Entry, Error, Item, OutcomeUnknown, Status, Version, Write

__all__ = ["Action", "Client", "Entry", "Error", "Item", "OutcomeUnknown", "Status", "Version", "Write"]
