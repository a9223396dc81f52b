#!/usr/bin/env python3
"""When the library cannot allocate a buffer, the request fails and the program lives on.

Promise: L2 (the C++ header "throws nothing of its own"), L8 (an accepted request has exactly one
result) and L27. No page says that the library may abort. Trigger: no fault. A program under an
address-space limit of 1 GiB (ulimit -v, systemd's LimitAS=) reads 320 values of 4 MiB with one Python
multi_get, inside `try ... except MemoryError`. The control reads 20. Cause: gets in flight are limited
by the size of their keys and not of their answers (src/store/store.cpp:130). std::bad_alloc then meets
src/base/task.h:18, which calls std::terminate, or leaves tessera_poll (src/client/client.cpp:188),
which catches nothing.
"""

import signal
import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
PROGRAM = """
import resource, sys, tessera

client = tessera.Client()
keys = [f"replay:{n}" for n in range(int(sys.argv[1]))]
for key in keys:
    client.put(key, b"x" * (4 << 20))
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))
try:
    client.multi_get(keys)
except (MemoryError, tessera.Error):
    pass
"""

with Cluster(memory="1GiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    code = cluster.spawn(sys.executable, "-c", PROGRAM, 20 if CONTROL else 320).wait()
    if code > 0:
        sys.exit("the values did not load")
verdict(code == 0, f"the program ended {'normally' if code == 0 else 'by ' + signal.Signals(-code).name}")
