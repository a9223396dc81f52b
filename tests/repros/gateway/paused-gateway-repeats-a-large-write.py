#!/usr/bin/env python3
"""A command whose client timed out while the gateway was paused is not applied beside its resend, also if it
is larger than the gateway's socket buffer.

This is paused-gateway-applies-twice with an APPEND of 300 KB. The client's close waits behind the rest of its
bytes, and arrives together with them after the pause, as that of a client that left at once does.

In the control the APPEND has 3 KB.
"""

import signal
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
size = 3_000 if CONTROL else 300_000
with Cluster(memory="256MiB", shards=2) as cluster:
    port, found = cluster.gateway(), []
    gateway = cluster.children[-1]
    for key in "abcd":
        command, first = encode("APPEND", key, b"x" * size), Resp(port)
        assert first("PING") == "PONG"
        gateway.send_signal(signal.SIGSTOP), time.sleep(0.1)
        first.socket.sendall(command), time.sleep(1)
        first.replies.close(), first.socket.close()
        second = Resp(port)
        second.socket.sendall(command), time.sleep(0.2)
        gateway.send_signal(signal.SIGCONT)
        second.read(), time.sleep(1)
        found.append(second("STRLEN", key) // size)
verdict(max(found) <= 1, f"an APPEND that was sent again after a timeout was applied {found} times")
