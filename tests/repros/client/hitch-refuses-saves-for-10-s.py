#!/usr/bin/env python3
"""A client's limit after a stall of its own is gone within about a second, on an idle cluster.

docs/api.md: "The limit then doubles four times a second". A game ticks at 60 Hz, puts 20 keys in each tick,
and saves 2,000 players once a second. It makes no gets. One tick takes 0.6 s.

With --slow-tick every tick takes 0.6 s and saves 500 players. The control has no long tick.
"""

import sys

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const bool hitch = argv[1][0] == 'T', slow = argv[2][0] == 'T';
  tessera::Client client;
  (void)client.put("warm", "up");
  int refused = 0, asked = 0;
  double last = 0;
  auto since = steady_clock::now();
  for (int tick = 0; tick < (slow ? 35 : 1300); ++tick) {
    const int puts = slow ? (tick < 2 ? 20 : 500) : tick % 60 == 59 ? 2000 : 20;
    for (int n = 0; n < puts; ++n, ++asked) {
      const std::string key = std::to_string(slow ? tick : tick % 8) + ":" + std::to_string(n);
      if (client.submit(tessera::Request::put(key, "saved")) != TESSERA_BUSY) continue;
      ++refused, last = duration<double>(steady_clock::now() - since).count();
    }
    for (const tessera_result& result : client.poll()) {
      if (result.status != TESSERA_OK) return std::puts(result.message), 2;
    }
    const bool hitches = hitch && (slow || tick == 130);
    std::this_thread::sleep_for(hitches ? 600ms : 16ms);
    if (hitches && !slow) since = steady_clock::now();
  }
  std::printf("[%d, %d, %.1f]\n", refused, asked, last);
}
"""

isolate()
with Cluster(memory="512MiB", shards=2, silence_ms=3000) as cluster:
    refused, asked, last = cluster.output(cluster.build(GAME), not CONTROL, "--slow-tick" in sys.argv)
verdict(last < 4, f"{refused} of {asked} puts were refused as BUSY, the last {last} s after the long tick")
