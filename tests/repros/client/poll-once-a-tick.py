#!/usr/bin/env python3
"""A game loop that submits 970 requests and polls until empty, 20 times a second, gets its answers in a
tick for each round trip, with none refused.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, verdict

KEYS = 3_000_000
LOOP = r"""
#include <cstdio>
#include <random>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kTicks = 160, kGets = 825, kPuts = 145;
  const int keys = std::stoi(argv[1]);
  tessera::Client client({.io_thread = argv[2][0] == '1'});
  std::mt19937 random(1);
  std::vector<int> ticks[2] = {{0}, {0}};  // Of gets, and of puts.
  int waiting = 0, failed = 0;
  auto due = steady_clock::now();
  for (int tick = 0; tick < kTicks || waiting > 0; ++tick) {
    for (int i = 0; tick < kTicks && i < kGets + kPuts; ++i) {
      const std::string key = "k" + std::to_string(random() % keys);
      const bool puts = i >= kGets;
      ++(client.submit((puts ? Request::put(key, "12345678") : Request::get(key)).tag(2 * tick + puts)) ==
                 TESSERA_OK
             ? waiting
             : failed);
    }
    for (auto results = client.poll(); !results.empty(); results = client.poll()) {
      for (const tessera_result& result : results) {
        --waiting, failed += result.status != TESSERA_OK;
        ticks[result.tag % 2].push_back(tick - result.tag / 2);
      }
    }
    std::this_thread::sleep_until(due += 50ms);
  }
  for (auto& each : ticks) std::sort(each.begin(), each.end());
  std::printf("[%d, %d, %d, %d]\n", ticks[0][ticks[0].size() / 2], ticks[1][ticks[1].size() / 2],
              std::max(ticks[0].back(), ticks[1].back()), failed);
}
"""

with Cluster(memory="1GiB") as cluster:
    if (loaded := cluster.load("put", "k", KEYS, 8))["failure"]:
        sys.exit(f"the keys did not load: {loaded}")
    loop = cluster.build(LOOP)
    time.sleep(3)
    gets, puts, longest, failed = cluster.output(loop, KEYS, int(CONTROL))
verdict(
    gets <= 2 and puts <= 4 and not failed,
    (
        f"the median get takes {gets} ticks (goal 2) and put {puts} (goal 4), the longest {longest};"
        f" {failed} refused or failed"
    ),
)
