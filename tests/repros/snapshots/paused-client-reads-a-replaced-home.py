#!/usr/bin/env python3
# Marks: open
"""A client whose machine was paused, with its clocks, reads no old value from a home that has been replaced.

Items: L9, P2 and P7. A gateway's clocks stand still while it is stopped, as those of a paused virtual machine
can. Meanwhile the home is cut off from all but that gateway, and another client overwrites the key. The get
is sent after that write's answer. An error would be right. In the control the gateway's clocks go on.
"""

import os
import signal
import struct
import subprocess
import time

from lib.byhand import ByHand
from lib.gateway import encode, pause
from lib.harness import CONTROL, isolate, verdict

isolate()
SHIM = b"""#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  static volatile long* lost;
  if (!lost) lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
  long before = *lost;
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_THREAD_CPUTIME_ID || clock == CLOCK_PROCESS_CPUTIME_ID) return result;
  if (before != *lost) return clock_gettime(clock, now);
  long ns = now->tv_sec * 1000000000 + now->tv_nsec - before;
  now->tv_sec = ns / 1000000000, now->tv_nsec = ns % 1000000000;
  return result;
}"""
got = []
with ByHand(shards=1, clients=2, apart=True) as cluster:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim := cluster.dir / "shim.so"], input=SHIM, check=True
    )
    cluster.inside["client-0"] += ("env", f"LD_PRELOAD={shim}", f"LOST={cluster.dir / 'lost'}")
    while len(got) < 4 and b"100" not in got:
        (cluster.dir / "lost").write_bytes(bytes(8))
        reader, gateway, home = (
            cluster.connect("client-0", threads=1),
            cluster.children[-1],
            cluster.node_at(cluster.home()),
        )
        assert reader("SET", "gold", 100) == "OK"
        for _ in range(200):
            reader("GET", "gold")
        pause(gateway.pid)
        stopped = time.monotonic_ns()
        cluster.cut([home], [*cluster.keepers, "client-1"])
        subprocess.run(
            [*cluster.inside["client-1"], *cluster.command("put", "gold", 40)], env=cluster.env, check=True
        )
        reader.socket.sendall(encode("GET", "gold"))
        with open(cluster.dir / "lost", "r+b") as lost:
            lost.write(struct.pack("q", 0 if CONTROL else time.monotonic_ns() - stopped))
        os.kill(gateway.pid, signal.SIGCONT)
        got.append(reader.read())
        gateway.kill(), gateway.wait(), cluster.heal(), cluster.wait_whole()
verdict(b"100" not in got, f"after 40 was acknowledged, gets gave {got}")
