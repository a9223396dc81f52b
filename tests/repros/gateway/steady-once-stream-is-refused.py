#!/usr/bin/env python3
# Marks: long
"""A ONCE that has waited for a few seconds is not refused as one that has waited for over a minute.

Items: P97 and P99. There is no fault. An importer streams saves with ONCE as fast as the gateway takes them,
and reads the replies meanwhile, as `redis-cli --pipe` does. The gateway dates its input by when the socket
was last empty, and this one never is. So after a minute it refuses its whole backlog. In the control the
importer stays within 50 commands of its replies.
"""

import threading
import time

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="512MiB") as cluster:
    importer, sent_at = Resp(cluster.gateway(threads=1, timeout_ms=10_000)), []
    room, save = threading.Semaphore(50 if CONTROL else 10**9), bytes(20_000)

    def send():
        while room.acquire():
            sent_at.append(time.monotonic())
            n = len(sent_at)
            try:
                importer.socket.sendall(encode("ONCE", f"import-{n}", "SET", f"save:{n % 1000}", save))
            except OSError:
                return

    importer.socket.settimeout(60)
    in_background(send)
    end, count, longest, refused = time.monotonic() + 80, 0, 0, 0
    while time.monotonic() < end:
        refused += "over a minute" in importer.read()
        longest, count = max(longest, time.monotonic() - sent_at[count]), count + 1
        room.release()
    assert longest < 45, f"a command did wait for {longest:.0f} s"
verdict(not refused, f"{refused} of {count} were refused as too old, and none took over {longest:.1f} s")
