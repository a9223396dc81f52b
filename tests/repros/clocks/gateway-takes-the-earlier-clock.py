#!/usr/bin/env python3
"""With one server down and one server's clock behind, a lock that is taken through a gateway lasts, also if
that gateway runs beside the server whose clock is right.

The lock may have to wait until the third server returns.

Each machine has a boot id of its own. --control runs that gateway on a machine without a server.
"""

import subprocess
import uuid

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict
from lib.wrong_clock import during_the_tie, silence_third_server

# It sets back the wall clock of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec -= 600;
  return result;
}"""


class ThreeMachines(ByHand):
    def boot(self, node, members=None):
        if node in self.servers:
            (boot_id := self.dir / f"{node}.id").write_text(f"{uuid.uuid4()}\n")
            cover = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
            self.inside[node] = ("unshare", "-m", "sh", "-c", cover, "sh")
        if node == "memd-0":
            shim = self.dir / "shim.so"
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, check=True)
            self.inside[node] += ("env", f"LD_PRELOAD={shim}")
        super().boot(node, members)


def locks_lost(name):
    keys = [f"{name}:{n}" for n in range(10)]
    assert all(owner("SET", key, "owner", "NX", "EX", 300) == "OK" for key in keys)
    return sum(cluster.run("put", key, "rival", if_absent=True).returncode == 0 for key in keys)


isolate()
with ThreeMachines(servers=3, code="2+1", memory="512MiB") as cluster:
    machine = () if CONTROL else cluster.inside["memd-1"]
    cluster.spawn(
        *machine,
        *cluster.command("gateway", port=6379, threads=1, timeout_ms=10_000),
        stdout=subprocess.DEVNULL,
    )
    owner = until(lambda: Resp(6379), 10, "the gateway listens")
    before = locks_lost("before")
    silence_third_server(cluster)
    until(lambda: owner("SET", "probe", 1) == "OK", 10, "puts work")
    [after] = during_the_tie(cluster, lambda: locks_lost("after"))
verdict(
    not before and not after,
    f"a rival took {before} of 10 fresh 5-minute locks with all servers up, and {after} with one down",
)
