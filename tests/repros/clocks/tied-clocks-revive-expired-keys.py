#!/usr/bin/env python3
"""A key that one client has seen expire is absent for all, also with one server down and one server's clock
two hours behind.

Promises: docs/api.md ("One wrong clock therefore changes nothing", "A key that one client has seen
expire is absent for all"), C37. Since d189fe6 a client beside a server no longer breaks a tie
(src/verbs/cluster_clock.cpp:58), even when its machine's clock is the right one, and goes by the earlier
clock. It then takes the expiry horizon for damage, because that is over an hour ahead
(src/remote/expiry_horizon.cpp:14). So it reads a key that has expired, and can make it permanent for
all.

Each machine has a boot id of its own. --control runs the second client on a machine without a server.
"""

import subprocess
import time
import uuid

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

# It sets back the wall clock of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec -= 7200;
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


def there(*words):
    machine = () if CONTROL else cluster.inside["memd-1"]
    return subprocess.run([*machine, *cluster.command(*words)], env=cluster.env, capture_output=True)


isolate()
with ThreeMachines(servers=3, code="2+1", memory="512MiB") as cluster:
    cluster.kill("memd-2")
    time.sleep(3)
    read = back = 0
    for key in (f"ban:{n}" for n in range(5)):
        cluster.run("put", key, "old", ttl="200ms").check_returncode()
        time.sleep(0.3)
        assert cluster.run("get", key).returncode == 1
        read += there("get", key).stdout == b"old"
        there("expire", key, "--never")
        back += cluster.run("get", key).stdout == b"old"
verdict(
    not read and not back,
    f"of 5 keys that a client had seen expire, another read {read}, and its persist brought back {back}",
)
