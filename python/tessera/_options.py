"""The arguments that every client takes."""

import ctypes
import os
from pathlib import Path
from typing import Any, TypedDict

from . import _abi
from ._requests import in_range, milliseconds

Config = str | os.PathLike[str] | None


class ClientOptions(TypedDict, total=False):
    """Each defaults to the configuration file's setting.

    tessera_options in tessera.h says what each switch gains, why it is off, and when to turn it on.
    """

    timeout: float | None
    value_cache_bytes: int | None
    index_copy_bytes: int | None
    max_in_flight: int | None
    max_in_flight_mib: int | None
    io_thread: bool
    spin: bool
    open_in_background: bool


def options_of(config: Config, options: ClientOptions) -> _abi.Options:
    raw = _abi.Options(size=ctypes.sizeof(_abi.Options))
    # A signal handler may need another connection later, when the folder or the variable has changed.
    if path := config or os.environ.get("TESSERA_CONFIG"):
        raw.config_path = os.fsencode(Path(path).absolute())
    given: dict[str, Any] = dict(options)
    for name, option in given.items():
        if name not in ClientOptions.__annotations__:
            raise TypeError(f"unexpected keyword argument {name!r}")
        if option is None:
            continue
        if name == "timeout":
            raw.timeout_ms = milliseconds(name, option, 2**32)
        elif name.endswith("_bytes"):
            setattr(raw, name, in_range(name, option, 0) or -1)
        else:
            setattr(raw, name, in_range(name, option, 0, 2**32))
    return raw
