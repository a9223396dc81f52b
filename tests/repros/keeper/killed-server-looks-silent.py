#!/usr/bin/env python3
"""A killed home is noticed at once, and not only by its silence, however much memory it had taken.

Promise C15 (a kill costs under 250 ms). The home has 4 GiB with --prefault, and no transparent huge
pages. The mark is the 400 ms of silence, for the best of three tries. The control has no --prefault. On
7f6d071, src/memserver/main.cpp:32 maps private memory, which Linux frees before it closes a dead
process's sockets. That took 150 ms for each GiB here, and 8 ms with huge pages, at which rate the
advised 200 GiB take over a second too.
"""

import ctypes

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict


class WithLargeHome(ByHand):
    def spawn(self, *words, **options):
        return super().spawn(
            *words, *["--prefault"] * (self.addresses["memd-0"] in words and not CONTROL), **options
        )

    def home(self):
        return self.addresses["memd-0"]

    def kill(self, *nodes):  # Without waiting for the end, which is what is measured.
        for node in nodes:
            self.processes[node].kill()


isolate()
PR_SET_THP_DISABLE, waits = 41, []
ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
for subnet in 1, 2, 3:
    with WithLargeHome(servers=3, code="2+1", memory="4GiB", subnet=subnet) as cluster:
        waits.append(cluster.failover_seconds(10) or 10)
verdict(min(waits) < 0.4, f"service {min(waits) * 1000:.0f} ms after a kill, at best")
