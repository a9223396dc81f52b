#!/usr/bin/env python3
"""A key that one client has seen expire is absent for all, also with one server down and one server's clock
two hours behind.

A request may have to wait until the third server returns.

Each machine has a boot id of its own. --control runs the second client on a machine without a server.
"""

import subprocess
import time
import uuid
from functools import partial

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.wrong_clock import during_the_tie, silence_third_server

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
    keys = [f"ban:{n}" for n in range(5)]
    for key in keys:
        cluster.run("put", key, "old", ttl="200ms").check_returncode()
    time.sleep(0.3)
    assert all(cluster.run("get", key).returncode == 1 for key in keys)
    silence_third_server(cluster)
    gets = [partial(there, "get", key) for key in keys]
    ends = during_the_tie(cluster, *gets, *(partial(there, "expire", key, "--never") for key in keys))
    read = sum(end.stdout == b"old" for end in ends[:5])
    back = sum(cluster.run("get", key).returncode != 1 for key in keys)
verdict(
    not read and not back,
    f"of 5 keys that a client had seen expire, another read {read}, and its persist brought back {back}",
)
