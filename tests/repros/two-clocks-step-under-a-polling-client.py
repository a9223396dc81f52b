#!/usr/bin/env python3
"""With seven of nine servers' clocks right, no key expires early, also if the other two go wrong together
while a game is polling a key of their group.

promises.md §2 ("Most wall clocks are about right ... Their median decides"). The game's own clock is right.
A get 1 to 2 s after the last renews the roll call without waiting for it, and the readings of the clocks that
ride on it count at once.

A group's home and standby step 10 minutes ahead, as from one bad time source. In the control the two are in
different groups.
"""

import struct
import subprocess
import time
import uuid

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.racked import Racked

WRONG = "memd-0", "memd-3" if CONTROL else "memd-1"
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
# A match's server, which reads its one key every 1.2 s.
GAME = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  for (tessera::Client client;; std::this_thread::sleep_for(std::chrono::milliseconds(1200)))
    (void)client.get(words[1]);
}
"""


class Machines(Racked):
    """Each server is a machine, with a boot id of its own."""

    def boot(self, node, members=None):
        if node in self.servers:
            boot_id, shim, ahead = (self.dir / name for name in (f"boot-{node}", "shim.so", "ahead"))
            boot_id.write_text(f"{uuid.uuid4()}\n")
            if not shim.exists():
                ahead.write_bytes(bytes(8))
                subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, check=True)
            show = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            clock = ("env", f"LD_PRELOAD={shim}", f"AHEAD={ahead}") if node in WRONG else ()
            self.inside[node] = ("unshare", "-m", "sh", "-c", show, boot_id, *clock)
        super().boot(node, members)


isolate()
with Machines(groups="000111222", code="2+1", shards=3, memory="512MiB") as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    for key in keys[:30]:
        cluster.spawn(game, key)
    time.sleep(5)
    assert store("MGET", *keys) == [b"owner"] * 300
    with open(cluster.dir / "ahead", "r+b") as clock:
        clock.write(struct.pack("q", 600))
    time.sleep(5)
    gone = store("MGET", *keys).count(None)
    locks = [f"lock:{n}" for n in range(30)]
    store.all(("SET", lock, "owner", "NX", "EX", 300) for lock in locks)
    taken = store.all(("SET", lock, "rival", "NX", "EX", 300) for lock in locks).count("OK")
verdict(
    not gone and not taken,
    f"{gone} of 300 keys with 5 minutes to live are gone; a rival took {taken} of 30 fresh locks",
)
