#!/usr/bin/env python3
"""A gateway with more clients than its descriptors allow refuses the extra ones, and serves the others
again within 10 s of a server's crash.

Promises B5 and C14 through G1, and G25 (connections past the limit "get an error").

The trigger is the kernel's default limit of descriptors, 1024 soft and 4096 hard, which is below the
default --max-connections of 10,000. 4,200 clients connect, and then one home is killed. The control
sets --max-connections 4000, as Redis would by itself.

The cause is src/gateway/server.cpp:42, which admits connections without regard to the limit, and keeps
no descriptors for the store's own links. When the dead server's link closes, the listener
(src/net/tcp.cpp:185) takes its descriptor for a waiting client, and the dial of a server that the
gateway needs (src/net/tcp.cpp:64) fails for as long as the clients stay.
"""

import resource
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
CLIENTS, PORT = 4200, 6379
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def works(store):
    return set(store.all(("SET", f"match:{n}", n) for n in range(100))) == {"OK"}


with Cluster(memory="256MiB") as cluster:
    flags = {"max_connections": 4000} if CONTROL else {}
    cluster.spawn(
        "prlimit",
        "--nofile=1024:4096",
        *cluster.command("gateway", port=PORT, threads=2, **flags),
        stdout=subprocess.DEVNULL,
    )
    stores = [until(lambda: Resp(PORT), 5, "the gateway listens") for _ in range(2)]
    until(lambda: all(map(works, stores)), 5, "writes work")
    clients = [Resp(PORT) for _ in range(CLIENTS)]
    clients[-1].socket.settimeout(3)
    try:
        refusal = clients[-1].read()
    except TimeoutError:
        refusal = None
    print("the last client is told:", refusal or "nothing")
    print("writes work before the crash:", all(map(works, stores)))
    cluster.signal(cluster.node_at(cluster.home()))
    start = time.monotonic()
    while not (served := all(map(works, stores))) and time.monotonic() - start < 25:
        time.sleep(0.05)
    seconds = time.monotonic() - start
    print("a new gateway serves:", works(Resp(cluster.gateway(threads=1))))
verdict(
    served and seconds < 10,
    f"{'served again' if served else 'still not served'} {seconds:.1f} s after the crash",
)
