#!/usr/bin/env python3
# Marks: test
"""A forked child can close the Python client that it inherited, even if a thread of its parent was in a
call.
"""

import importlib
import ctypes
import os
import signal
import sys
import threading
import time

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

sys.dont_write_bytecode = True
sys.path.append(str(CHECKOUT / "python"))
ctypes.CDLL(str(BIN.parent / "lib/libtessera.so"))
tessera = importlib.import_module("tessera")

with Cluster(memory="256MiB") as cluster:
    client, done, hung = tessera.Client(cluster.dir / "cluster.toml"), threading.Event(), 0
    if CONTROL:
        done.set()
    saver = threading.Thread(
        target=lambda: [client.increment("ticks") for _ in iter(done.is_set, True)], daemon=True
    )
    saver.start()
    for _ in range(5):
        time.sleep(0.05)
        if not (child := os.fork()):
            signal.alarm(3)
            try:
                client.close()
                os._exit(0)
            finally:
                os._exit(1)
        hung += os.waitpid(child, 0)[1] != 0
    done.set(), saver.join()
verdict(not hung, f"{hung} of 5 children hung or failed in close()")
