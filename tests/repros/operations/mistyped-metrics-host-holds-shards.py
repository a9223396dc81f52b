#!/usr/bin/env python3
"""A keeper that cannot start, because the host in its --metrics is mistyped, takes no shards from the
keeper that works.

Promises B5, C14, C17 and C18. The name server says "no such name" after 30 ms. The keeper exits with 2,
and is started again after 1 s, as the packaged unit does. Then a home is killed. In the control it is
not started again. On 7f6d071, src/keeper/commands.cpp:91 lists the keeper in etcd before :96 checks the
flag, and the failure skips the withdrawal at :126. Each start renews the listing, for the reasons in
crashing-keeper-keeps-shards.
"""

import socket
import subprocess
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, shadow, verdict


def deny_all_names(port):
    while True:
        question, asker = port.recvfrom(512)
        time.sleep(0.03)
        port.sendto(question[:2] + b"\x81\x83" + question[4:], asker)


def supervise():
    while not ended.is_set() and not (CONTROL and codes):
        codes.append(
            cluster.spawn(
                *cluster.command("keeper", name="keeper-1", metrics="keper-1.example:7101"),
                stderr=subprocess.DEVNULL,
            ).wait()
        )
        ended.wait(1)


isolate()
shadow("/etc/resolv.conf", "nameserver 127.0.0.53\n")
(names := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.53", 53))
threading.Thread(target=deny_all_names, args=(names,), daemon=True).start()
with ByHand(memory="1GiB") as cluster:
    cluster.kill("keeper-1")
    time.sleep(4)
    codes, ended = [], threading.Event()
    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(5)
    waited = cluster.failover_seconds(25)
    ended.set()
told = f"the other keeper exited with {codes[0]} at each of {len(codes)} starts"
verdict(
    waited is not None and waited < 10,
    (
        f"no service 25 s after a server's death, beside a healthy keeper; {told}"
        if waited is None
        else f"service {waited:.1f} s after a server's death; {told}"
    ),
)
