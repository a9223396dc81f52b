"""Clusters in which some servers have a wrong clock."""

import signal
import struct
import subprocess
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib.byhand import ByHand
from lib.racked import Racked

# It shifts the wall clock of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += AHEAD;
  return result;
}"""
# The wall clock is ahead by the seconds in a file.
STEPPING_SHIM = b"""#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  static volatile long* ahead;
  if (!ahead) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *ahead;
  return result;
}"""


def with_clock_ahead(folder, seconds):
    """Returns the words that go before a command whose wall clock is to be wrong."""
    shim = folder / "shim.so"
    if not shim.exists():
        words = ["cc", "-shared", "-fPIC", f"-DAHEAD={seconds}", "-xc", "-", "-o", shim]
        subprocess.run(words, input=SHIM, check=True)
    return "env", f"LD_PRELOAD={shim}"


def silence_third_server(cluster: ByHand) -> None:
    """Leaves two servers, whose clocks may tie, and returns once no reading of the third one's counts."""
    cluster.processes["memd-2"].send_signal(signal.SIGSTOP)
    time.sleep(4)


def during_the_tie(cluster: ByHand, *actions: Callable[[], Any]) -> list[Any]:
    """Runs the actions side by side. The third server, for which they may wait, returns after 3 s."""
    with ThreadPoolExecutor(len(actions)) as pool:
        results = [pool.submit(action) for action in actions]
        time.sleep(3)
        cluster.processes["memd-2"].send_signal(signal.SIGCONT)
        return [result.result() for result in results]


class OneWrongMachine(ByHand):
    """Three servers, of which the first has a wrong clock."""

    def __init__(self, ahead):
        super().__init__(servers=3, code="2+1", memory="512MiB")
        self.ahead = ahead

    def boot(self, node, members=None):
        if node == "memd-0":
            self.inside[node] = with_clock_ahead(self.dir, self.ahead)
        super().boot(node, members)


class WrongMachines(Racked):
    """Each server is a machine, with a boot id of its own. The `wrong` ones are 10 minutes ahead."""

    def __init__(self, wrong, groups="000111222", **flags):
        super().__init__(groups=groups, code="2+1", shards=3, memory="512MiB", **flags)
        self.wrong = wrong

    def wrong_clock(self):
        return with_clock_ahead(self.dir, 600)

    def boot(self, node, members=None):
        if node in self.servers:
            self.ahead, boot_id = self.wrong_clock(), self.dir / f"boot-{node}"
            boot_id.write_text(f"{uuid.uuid4()}\n")
            show = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            clock = self.ahead if node in self.wrong else ()
            self.inside[node] = ("unshare", "-m", "sh", "-c", show, boot_id, *clock)
        super().boot(node, members)


class SteppingMachines(WrongMachines):
    """The wrong clocks are right until step()."""

    def wrong_clock(self):
        shim, ahead = self.dir / "shim.so", self.dir / "ahead"
        if not shim.exists():
            ahead.write_bytes(bytes(8))
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=STEPPING_SHIM, check=True
            )
        return "env", f"LD_PRELOAD={shim}", f"AHEAD={ahead}"

    def step(self):
        with open(self.dir / "ahead", "r+b") as ahead:
            ahead.write(struct.pack("q", 600))
