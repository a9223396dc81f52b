#!/usr/bin/env python3
"""A game that polls every 0.6 s, and inserts 500 keys in each tick, has every put applied.

There is no fault. Its replies are more than one reading of a socket takes, and a chunk lasts under two of its
ticks. The control polls every 16 ms.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>

int main(int, char** argv) {
  tessera::Client client;
  int refused = 0, failed = 0;
  for (int tick = 0; tick < 35 || client.stats().in_flight > 0; ++tick) {
    for (int n = 0; n < 500 && tick < 35; ++n) {
      const std::string key = std::to_string(tick) + ":" + std::to_string(n);
      refused += client.submit(tessera::Request::put(key, "saved")) != TESSERA_OK;
    }
    for (const tessera_result& result : client.poll()) failed += result.status != TESSERA_OK;
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(argv[1])));
  }
  std::printf("[%d, %d]\n", refused, failed);
}
"""

with Cluster(memory="512MiB", shards=2, silence_ms=3000) as cluster:
    refused, failed = cluster.output(cluster.build(GAME), 16 if CONTROL else globals().get("TICK_MS", 600))
verdict(not refused and not failed, f"of 17500 puts, {refused} were refused and {failed} failed")
