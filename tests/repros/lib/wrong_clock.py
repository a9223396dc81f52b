"""A cluster of three servers, of which the first has a wrong clock."""

import subprocess

from lib.byhand import ByHand

# It shifts the wall clock of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += AHEAD;
  return result;
}"""


class OneWrongMachine(ByHand):
    def __init__(self, ahead):
        super().__init__(servers=3, code="2+1", memory="512MiB")
        self.ahead = ahead

    def boot(self, node, members=None):
        if node == "memd-0":
            shim = self.dir / "shim.so"
            words = ["cc", "-shared", "-fPIC", f"-DAHEAD={self.ahead}", "-xc", "-", "-o", shim]
            subprocess.run(words, input=SHIM, check=True)
            self.inside[node] = ("env", f"LD_PRELOAD={shim}")
        super().boot(node, members)
