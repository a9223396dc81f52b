#!/usr/bin/env python3
"""A game whose machine's clock is 30 s ahead gets its turn at a key that 40 other clients write too.

promises.md §2 (wall clocks decide when a key expires and when a request id is forgotten, "and nothing
else") and §4, api.md ("One wrong clock therefore changes nothing") and architecture.md (newer writers let
an older one go first). A writer that went by its own clock would always be the youngest. The game polls
five times a second, and there is no fault.

In the control its clock is right.
"""

import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.wrong_clock import SHIM

OTHERS = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  std::vector<std::jthread> others;
  for (int n = 0; n < 40; ++n) {
    others.emplace_back([] {
      for (tessera::Client client;; std::this_thread::sleep_for(5ms)) (void)client.increment("guild");
    });
  }
}
"""

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  tessera::Client client;
  int made = 0, failed = 0;
  milliseconds longest{0};
  for (const auto end = steady_clock::now() + 40s; steady_clock::now() < end && failed < 2; ++made) {
    const auto start = steady_clock::now();
    if (client.submit(tessera::Request::increment("guild"))) return 2;
    for (bool ended = false; !ended;) {
      std::this_thread::sleep_for(200ms);
      for (const tessera_result& result : client.poll()) ended = true, failed += result.status != TESSERA_OK;
    }
    longest = std::max(longest, duration_cast<milliseconds>(steady_clock::now() - start));
  }
  std::printf("[%d, %d, %ld]\n", made, failed, long(longest.count()));
}
"""

isolate()
with Cluster(memory="256MiB") as cluster:
    others, game, shim = cluster.build(OTHERS), cluster.build(GAME), cluster.dir / "shim.so"
    words = ["cc", "-shared", "-fPIC", f"-DAHEAD={0 if CONTROL else 30}", "-xc", "-", "-o", shim]
    subprocess.run(words, input=SHIM, check=True)
    cluster.spawn(others)
    made, failed, longest = cluster.output("env", f"LD_PRELOAD={shim}", game)
verdict(not failed, f"{failed} of {made} increments failed, and the slowest took {longest} ms")
