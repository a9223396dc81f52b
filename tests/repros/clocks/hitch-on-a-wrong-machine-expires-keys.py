#!/usr/bin/env python3
"""One machine's wrong clock expires no key, also if the games on it stall for 4 s with gets in flight.

promises.md §2 ("Most wall clocks are about right. Their median decides") and api.md ("One wrong clock
therefore changes nothing"). Three machines have two servers each, and one is 10 minutes ahead. After the
stall all readings are over 3 s old. The two local servers answer first, while the gets from before the
stall go on. One that took their time would expire every key with under 10 minutes to live, for everybody.

The other machines answer 20 ms after the local servers, which makes it likelier but is not needed. In the
control the games stall for 1 s.
"""

import signal
import struct
import subprocess
import time
import uuid

from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked

# The wall clock is ahead by the seconds in a file.
SHIM = b"""#include <fcntl.h>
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

GAME = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;
int main(int, char** words) {
  tessera::Client client;
  const bool writes = words[1][0] == 'w';
  for (int n = 0;; std::this_thread::sleep_for(16ms)) {
    for (int i = 0; i < 40; ++i) {
      const std::string key = "session:" + std::to_string(writes ? n++ % 2000 : rand() % 2000);
      const std::string value(1000, 'x');
      (void)client.submit(writes ? Request::put(key, value).expire_after(5min) : Request::get(key));
    }
    while (!client.poll().empty()) continue;
  }
}
"""


class Machines(Racked):
    """Each rack is a machine, with a boot id and a clock of its own."""

    def on(self, machine):
        boot_id, ahead, shim = (
            self.dir / name for name in (f"boot-{machine}", f"ahead-{machine}", "shim.so")
        )
        if not boot_id.exists():
            boot_id.write_text(f"{uuid.uuid4()}\n"), ahead.write_bytes(bytes(8))
        if not shim.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, check=True)
        show = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        return ("unshare", "-m", "sh", "-c", show, boot_id, "env", f"LD_PRELOAD={shim}", f"AHEAD={ahead}")

    def boot(self, node, members=None):
        if node in self.rack:
            self.inside[node] = self.on(self.rack[node])
        super().boot(node, members)


def send(processes, number):
    for process in processes:
        process.send_signal(number)


isolate()
with Machines(racks="aabbcc", code="2+1", shards=1) as cluster:
    game = cluster.build(GAME)
    wrong = cluster.rack[cluster.node_at(cluster.home())]
    with open(cluster.dir / f"ahead-{wrong}", "r+b") as clock:
        clock.write(struct.pack("q", 600))
    keys = [f"player:{n}" for n in range(20)]
    for key in keys:
        cluster.run("put", key, "owner", ttl="5m").check_returncode()
    cluster.spawn(game, "writes")
    games = [cluster.spawn(*cluster.on(wrong), game, "reads") for _ in range(6)]
    far = [cluster.processes[s] for s in cluster.servers if cluster.rack[s] != wrong]
    for stalls in range(1, 7):
        time.sleep(1.5)
        send(games, signal.SIGSTOP), time.sleep(1 if CONTROL else 4)
        send(far, signal.SIGSTOP), send(games, signal.SIGCONT), time.sleep(0.02), send(far, signal.SIGCONT)
        time.sleep(0.5)
        if gone := sum(cluster.run("get", key).returncode == 1 for key in keys):
            break
    cluster.run("put", "lock", "owner", ttl="5m").check_returncode()
    taken = cluster.run("put", "lock", "rival", if_absent=True).returncode == 0
verdict(
    not gone and not taken,
    f"after {stalls} stalls, {gone} of 20 keys with 5 minutes to live are gone;"
    f" a rival took a fresh lock: {taken}",
)
