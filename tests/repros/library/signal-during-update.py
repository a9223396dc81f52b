#!/usr/bin/env python3
"""An exception from a Python signal handler, such as Ctrl-C or a task's time limit, comes out of
Client.update, which never drops the write silently, reports it falsely or deletes the key.

On 7f6d071, python/tessera/_client.py:115 is outside any try, so ctypes drops the exception and returns
an unset action.
"""

import importlib
import contextlib
import ctypes
import random
import signal
import sys
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
sys.path.insert(0, str(CHECKOUT / "python"))
sys.dont_write_bytecode = True
ctypes.CDLL(str(BIN.parent / "lib/libtessera.so"))
tessera = importlib.import_module("tessera")

ROUNDS = 10_000
handled = dropped = false = deleted = 0


def on_alarm(*_):
    global handled
    handled += armed
    if armed and not CONTROL:
        raise KeyboardInterrupt


signal.signal(signal.SIGALRM, on_alarm)
sys.unraisablehook = lambda _: None  # Or Python prints each exception that it has to drop.
with Cluster(memory="256MiB") as cluster:
    client, other = (tessera.Client(cluster.dir / "cluster.toml") for _ in range(2))
    for n in range(ROUNDS):
        start = time.monotonic()
        other.put(key := f"gold:{n}", "100")
        write, armed, put_took = None, True, time.monotonic() - start
        with contextlib.suppress(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, put_took))
            write = client.update(key, lambda item: b"%d" % (int(item.value) + 1))
            armed = False
        armed = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        got = client.get(key)
        deleted += got is None
        false += bool(write) and got == b"100"
        dropped += write is not None and not write
verdict(
    not (dropped or false or deleted),
    (
        f"of {handled} updates that met a signal, {dropped} lost both the exception and the write, "
        f'{false} said "applied" and kept the old value, and {deleted} deleted the key'
    ),
)
