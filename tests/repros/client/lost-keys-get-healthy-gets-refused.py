#!/usr/bin/env python3
"""Beyond m losses, the keys that are left still work.

docs/promises.md: "The affected keys give TESSERA_LOST ... Other keys work." Two servers that hold only
blocks fall silent. A game then gets 100 keys in each tick, of which one in five is lost. Later it increments
them instead. The control asks for no lost key.
"""

import signal
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
#include <vector>
using namespace std::chrono;

int main(int, char** argv) {
  std::vector<std::string> keys[2];  // Those that are left, and those that are lost.
  {
    tessera::Client client;
    for (int n = 0; n < 20000; n += 10) {
      const std::string key = "k" + std::to_string(n);
      if (argv[1][0] == 'f') {
        for (int i = 0; i < 10; ++i)
          while (client.submit(tessera::Request::put("k" + std::to_string(n + i), std::string(1000, 'v'))))
            client.poll(1ms);
        client.poll();
      } else {
        while (client.submit(tessera::Request::get(key).tag(n))) std::exit(3);
      }
    }
    client.flush();
    if (argv[1][0] == 'f') return std::puts("0"), 0;
    while (keys[0].size() + keys[1].size() < 2000) {
      for (const tessera_result& result : client.poll(10ms))
        keys[result.status != TESSERA_OK].push_back("k" + std::to_string(result.tag));
    }
  }
  tessera::Client client;
  int refused = 0, asked = 0;
  for (int tick = 0; tick < 1200; ++tick) {
    for (int n = 0; n < 100; ++n) {
      const bool lost = argv[1][0] == 'T' && n % 5 == 0;
      const std::string& key = keys[lost][rand() % keys[lost].size()];
      const auto request = tick < 600 ? tessera::Request::get(key) : tessera::Request::increment(key, 1);
      const bool busy = client.submit(request) != TESSERA_OK;
      asked += !lost, refused += !lost && busy;
    }
    while (client.poll().size() >= 200) continue;
    std::this_thread::sleep_for(16ms);
  }
  std::printf("[%d, %d, %zu]\n", refused, asked, keys[1].size());
}
"""

isolate()
with Cluster(memory="256MiB", shards=1, servers=6, fold_age_ms=100) as cluster:
    game = cluster.build(GAME)
    cluster.output(game, "fill")
    time.sleep(3)
    for address in cluster.by_duty()[:2]:
        cluster.signal(cluster.node_at(address), signal.SIGSTOP)
    time.sleep(2)
    refused, asked, lost = cluster.output(game, not CONTROL)
verdict(
    refused == 0,
    f"{refused} of {asked} requests for sound keys were refused as BUSY; {lost} of 2000 keys are lost",
)
