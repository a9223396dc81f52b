"""Opens a session from the arguments that every client takes."""

import ctypes
import os
from typing import TypedDict, Unpack

from . import _abi
from ._requests import in_range, milliseconds
from ._session import Session

Config = str | os.PathLike[str] | None


class ClientOptions(TypedDict, total=False):
    """Each defaults to the configuration file's setting. docs/api.md gives their meanings.

    tessera_options in tessera.h says what each switch gains, why it is off, and when to turn it on.
    """

    timeout: float | None
    value_cache_bytes: int | None
    index_copy_bytes: int | None
    max_in_flight: int | None
    max_in_flight_mib: int | None
    poll_budget_us: int | None
    io_thread: bool
    spin: bool
    open_in_background: bool


def open_session(config: Config, **given: Unpack[ClientOptions]) -> Session:
    if unknown := given.keys() - ClientOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    options = _abi.Options(size=ctypes.sizeof(_abi.Options))
    if config is not None:
        options.config_path = os.fsencode(config)
    if (timeout := given.get("timeout")) is not None:
        options.timeout_ms = milliseconds("timeout", timeout, 2**32)
    if (size := given.get("value_cache_bytes")) is not None:
        options.value_cache_bytes = in_range("value_cache_bytes", size, 0, 2**63) or -1
    if (size := given.get("index_copy_bytes")) is not None:
        options.index_copy_bytes = in_range("index_copy_bytes", size, 0, 2**63) or -1
    if (count := given.get("max_in_flight")) is not None:
        options.max_in_flight = in_range("max_in_flight", count, 1, 2**32)
    if (size := given.get("max_in_flight_mib")) is not None:
        options.max_in_flight_mib = in_range("max_in_flight_mib", size, 1, 2**32)
    if (budget := given.get("poll_budget_us")) is not None:
        options.poll_budget_us = in_range("poll_budget_us", budget, 1, 2**32)
    options.io_thread, options.spin = bool(given.get("io_thread")), bool(given.get("spin"))
    options.open_in_background = bool(given.get("open_in_background"))
    return Session(options)


def stats_of(session: Session) -> dict[str, int | list[int]]:
    raw = session.stats()
    fields = {name: getattr(raw, name) for name, *_ in raw._fields_ if name != "size"}
    return {name: value if isinstance(value, int) else list(value) for name, value in fields.items()}
